SELECT max(id) FROM range_rows;
