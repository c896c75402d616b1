-- Ad hoc queries over the TPC-H tables, which use what its 22 queries do not. Each is valid in
-- PostgreSQL and DuckDB, and rounds or orders its result so that both return the same rows.

-- name: median_price
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY l_extendedprice::float8) FROM lineitem;

-- name: price_quartiles_by_priority
SELECT o_orderpriority, percentile_disc(0.25) WITHIN GROUP (ORDER BY o_totalprice),
       percentile_disc(0.5) WITHIN GROUP (ORDER BY o_totalprice),
       percentile_disc(0.75) WITHIN GROUP (ORDER BY o_totalprice)
FROM orders GROUP BY o_orderpriority;

-- name: delivery_p95_by_mode
SELECT l_shipmode, count(*), percentile_cont(0.95) WITHIN GROUP (ORDER BY l_receiptdate - l_shipdate)
FROM lineitem GROUP BY l_shipmode;

-- name: median_order_by_customer
SELECT o_custkey, percentile_disc(0.5) WITHIN GROUP (ORDER BY o_totalprice) AS median_price
FROM orders GROUP BY o_custkey ORDER BY median_price DESC, o_custkey LIMIT 10;

-- name: price_deviation_by_flag
SELECT l_returnflag, round(stddev_samp(l_extendedprice)::numeric, 1), round(var_pop(l_quantity)::numeric, 1)
FROM lineitem GROUP BY l_returnflag;

-- name: price_quantity_correlation
SELECT round(1000 * corr(l_extendedprice, l_quantity)), round(regr_slope(l_extendedprice, l_quantity))
FROM lineitem;

-- name: revenue_by_month
SELECT extract(year FROM l_shipdate), extract(month FROM l_shipdate), sum(l_extendedprice)
FROM lineitem GROUP BY 1, 2;

-- name: payments_by_weekday_and_hour
SELECT extract(dow FROM paid_at), extract(hour FROM paid_at), count(*), sum(amount)
FROM payments GROUP BY 1, 2;

-- name: payments_by_week
SELECT date_trunc('week', paid_at)::date, count(*), max(amount) FROM payments GROUP BY 1;

-- name: busiest_payment_days
SELECT paid_at::date, count(*) FROM payments GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: weekend_shipments
SELECT l_shipmode, count(*) FROM lineitem WHERE extract(isodow FROM l_shipdate) IN (6, 7) GROUP BY 1;

-- name: payment_delay_by_method
SELECT method, round(avg(extract(epoch FROM paid_at - o_orderdate::timestamp)) / 3600)
FROM payments JOIN orders ON o_orderkey = order_key GROUP BY method;

-- name: late_receipts
SELECT count(*) FROM lineitem WHERE l_receiptdate > l_commitdate + interval '1 month';

-- name: rounded_net_revenue
SELECT l_linestatus, sum(round(l_extendedprice * (1 - l_discount) * (1 + l_tax), 2)) FROM lineitem GROUP BY 1;

-- name: mean_unit_price
SELECT l_shipinstruct, round(avg(l_extendedprice / l_quantity), 2) FROM lineitem GROUP BY 1;

-- name: price_histogram
SELECT floor(o_totalprice / 25000) * 25000, count(*) FROM orders GROUP BY 1;

-- name: dominant_lines
SELECT count(*) FROM lineitem JOIN orders ON o_orderkey = l_orderkey WHERE l_extendedprice / o_totalprice > 0.75;

-- name: whole_quantities
SELECT l_quantity::integer % 10, sum(abs(l_discount - l_tax)), sum(ceil(l_extendedprice)) FROM lineitem GROUP BY 1;

-- name: price_range_by_part
SELECT l_partkey, max(l_extendedprice) - min(l_extendedprice) AS price_range
FROM lineitem GROUP BY 1 ORDER BY price_range DESC, 1 LIMIT 10;

-- name: geometric_mean_price
SELECT l_returnflag, round(exp(avg(ln(l_extendedprice::float8)))), round(avg(sqrt(l_quantity::float8) * 100))
FROM lineitem GROUP BY 1;

-- name: capped_discounts
SELECT sum(least(l_extendedprice * l_discount, 1000)), sum(greatest(l_tax, 0.03)) FROM lineitem;

-- name: revenue_pivot
SELECT l_shipmode, sum(CASE WHEN l_returnflag = 'R' THEN l_extendedprice ELSE 0 END),
       sum(l_extendedprice) FILTER (WHERE l_returnflag = 'A'), count(*) FILTER (WHERE l_discount > 0.05)
FROM lineitem GROUP BY 1;

-- name: order_size_classes
SELECT CASE WHEN o_totalprice < 50000 THEN 'small' WHEN o_totalprice < 200000 THEN 'medium' ELSE 'large' END,
       count(*), round(avg(o_totalprice), 2)
FROM orders GROUP BY 1;

-- name: net_of_refunds
SELECT method, sum(amount - coalesce(refund, 0)), count(refund) FROM payments GROUP BY method;

-- name: orders_above_customer_mean
SELECT count(*) FROM orders o
WHERE o_totalprice > 1.5 * (SELECT avg(o_totalprice) FROM orders WHERE o_custkey = o.o_custkey);

-- name: latest_orders
SELECT o_orderstatus, count(*) FROM orders o
WHERE o_orderdate = (SELECT max(o_orderdate) FROM orders WHERE o_custkey = o.o_custkey) GROUP BY 1;

-- name: order_counts_of_rich_customers
SELECT c_name, (SELECT count(*) FROM orders WHERE o_custkey = c_custkey) AS order_count,
       (SELECT sum(o_totalprice) FROM orders WHERE o_custkey = c_custkey)
FROM customer WHERE c_acctbal > 9000 ORDER BY order_count DESC, c_name LIMIT 20;

-- name: orders_repeated_within_week
SELECT count(*) FROM orders o
WHERE EXISTS (SELECT 1 FROM orders n WHERE n.o_custkey = o.o_custkey
              AND n.o_orderdate > o.o_orderdate AND n.o_orderdate <= o.o_orderdate + 7);

-- name: earlier_order_counts
SELECT (SELECT count(*) FROM orders e WHERE e.o_custkey = o.o_custkey AND e.o_orderdate < o.o_orderdate), count(*)
FROM orders o WHERE o_orderdate >= date '1998-01-01' GROUP BY 1;

-- name: cheapest_supplier_by_part
SELECT count(*), sum(cheapest.ps_supplycost)
FROM part, LATERAL (SELECT ps_supplycost FROM partsupp WHERE ps_partkey = p_partkey
                    ORDER BY ps_supplycost LIMIT 1) AS cheapest
WHERE p_size < 20;

-- name: customers_without_urgent_orders
SELECT c_mktsegment, count(*) FROM customer
WHERE c_custkey NOT IN (SELECT o_custkey FROM orders WHERE o_orderpriority = '1-URGENT') GROUP BY 1;

-- name: distinct_counts
SELECT count(DISTINCT l_partkey), count(DISTINCT l_suppkey), count(DISTINCT l_shipdate) FROM lineitem;

-- name: distinct_counts_by_priority
SELECT o_orderpriority, count(DISTINCT o_custkey), count(DISTINCT o_clerk), count(*), sum(o_totalprice)
FROM orders GROUP BY 1;

-- name: monthly_active_customers
SELECT date_trunc('month', paid_at)::date, count(DISTINCT customer_key) FROM payments GROUP BY 1;

-- name: comment_lengths
SELECT length(l_comment) - length(l_comment) % 10, count(*) FROM lineitem GROUP BY 1;

-- name: first_words
SELECT upper(split_part(trim(o_comment), ' ', 1)), count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: word_counts
SELECT sum(length(o_comment) - length(replace(o_comment, ' ', ''))) FROM orders;

-- name: case_insensitive_search
SELECT count(*) FILTER (WHERE o_comment ILIKE '%Express%'), count(*) FILTER (WHERE strpos(lower(o_comment), 'bold') > 0)
FROM orders;

-- name: mail_domains
SELECT substring(email FROM position('@' IN email) + 1), right(left(email, 6), 1), count(*) FROM payments GROUP BY 1, 2;

-- name: order_labels
SELECT max(o_orderstatus || '-' || o_custkey::text || '-' || o_clerk) FROM orders;

-- name: containers_by_brand
SELECT p_brand, string_agg(DISTINCT p_container, ',' ORDER BY p_container) FROM part GROUP BY 1;

-- name: regex_literal
SELECT count(*) FROM lineitem WHERE l_comment ~ 'pending';

-- name: regex_alternatives
SELECT count(*) FROM orders WHERE o_comment ~ '(final|regular) (deposits|accounts).*ly$';

-- name: regex_validation
SELECT count(*) FROM payments WHERE email ~ '^[a-z]+[0-9]{1,5}@[a-z0-9]+\.example$';

-- name: regex_replacement
SELECT left(regexp_replace(c_phone, '[^0-9]', '', 'g'), 3), count(*) FROM customer GROUP BY 1;

-- name: top_orders_by_customer
SELECT count(*), sum(o_totalprice)
FROM (SELECT o_totalprice, row_number() OVER (PARTITION BY o_custkey ORDER BY o_totalprice DESC) AS price_rank
      FROM orders) AS ranked
WHERE price_rank <= 3;

-- name: days_between_orders
SELECT round(avg(gap), 2), max(gap)
FROM (SELECT o_orderdate - lag(o_orderdate) OVER (PARTITION BY o_custkey ORDER BY o_orderdate) AS gap
      FROM orders) AS gaps;

-- name: moving_weekly_revenue
SELECT l_shipdate, sum(sum(l_extendedprice)) OVER (ORDER BY l_shipdate ROWS 6 PRECEDING) FROM lineitem GROUP BY 1;

-- name: revenue_rollup
SELECT n_name, c_mktsegment, sum(o_totalprice)
FROM orders JOIN customer ON c_custkey = o_custkey JOIN nation ON n_nationkey = c_nationkey
GROUP BY ROLLUP (n_name, c_mktsegment);

-- name: cohort_retention
WITH cohorts AS (SELECT o_custkey AS customer_key, min(o_orderdate) AS first_date FROM orders GROUP BY 1)
SELECT extract(year FROM first_date), extract(year FROM o_orderdate), count(DISTINCT o_custkey)
FROM orders JOIN cohorts ON customer_key = o_custkey GROUP BY 1, 2;

-- name: lapsed_customers
SELECT count(*)
FROM (SELECT o_custkey FROM orders WHERE o_orderdate < date '1995-01-01'
      EXCEPT
      SELECT o_custkey FROM orders WHERE o_orderdate >= date '1997-01-01') AS lapsed;

-- name: modes_shipped_together
SELECT a.l_shipmode, b.l_shipmode, count(*)
FROM lineitem a JOIN lineitem b ON b.l_orderkey = a.l_orderkey AND b.l_linenumber > a.l_linenumber
WHERE a.l_shipdate >= date '1997-01-01' GROUP BY 1, 2;
