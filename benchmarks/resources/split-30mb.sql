SELECT cardinality(string_to_array(v, NULL)) FROM big WHERE id = 2;
