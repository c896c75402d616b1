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

-- name: balance_deciles_by_nation
SELECT c_nationkey, percentile_disc(0.1) WITHIN GROUP (ORDER BY c_acctbal),
       percentile_disc(0.9) WITHIN GROUP (ORDER BY c_acctbal)
FROM customer GROUP BY 1;

-- name: median_payment_by_month
SELECT date_trunc('month', paid_at)::date, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount::float8), sum(amount)
FROM payments GROUP BY 1;

-- name: median_price_and_quantity
SELECT l_returnflag, percentile_disc(0.5) WITHIN GROUP (ORDER BY l_extendedprice),
       percentile_disc(0.5) WITHIN GROUP (ORDER BY l_quantity)
FROM lineitem WHERE l_shipdate >= date '1997-01-01' GROUP BY 1;

-- name: revenue_p99_by_supplier
SELECT l_suppkey, percentile_disc(0.99) WITHIN GROUP (ORDER BY l_extendedprice * (1 - l_discount)) AS p99
FROM lineitem GROUP BY 1 ORDER BY p99 DESC, 1 LIMIT 10;

-- name: orders_above_p95
SELECT o_orderstatus, count(*) FROM orders
WHERE o_totalprice > (SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY o_totalprice) FROM orders) GROUP BY 1;

-- name: spending_deciles
SELECT decile, min(total), max(total)
FROM (SELECT sum(o_totalprice) AS total, ntile(10) OVER (ORDER BY sum(o_totalprice)) AS decile
      FROM orders GROUP BY o_custkey) AS spending
GROUP BY 1;

-- name: quarterly_quantities
SELECT extract(year FROM l_receiptdate) * 10 + extract(quarter FROM l_receiptdate), sum(l_quantity) FROM lineitem GROUP BY 1;

-- name: night_payments
SELECT method, count(*) FROM payments WHERE extract(hour FROM paid_at) NOT BETWEEN 6 AND 21 AND extract(day FROM paid_at) > 25 GROUP BY 1;

-- name: quarter_hour_profile
SELECT extract(hour FROM paid_at), floor(extract(minute FROM paid_at) / 15), count(*) FROM payments GROUP BY 1, 2;

-- name: month_crossings
SELECT count(*) FROM lineitem WHERE date_part('month', l_shipdate) <> date_part('month', l_receiptdate);

-- name: busiest_hours
SELECT date_trunc('hour', paid_at)::text, sum(amount) FROM payments GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;

-- name: order_age_in_years
SELECT extract(year FROM age(timestamp '1999-01-01', o_orderdate::timestamp)), count(*) FROM orders GROUP BY 1;

-- name: untaxed_revenue
SELECT l_shipmode, round(sum(l_extendedprice / (1 + l_tax)) / 1000000) FROM lineitem GROUP BY 1;

-- name: prices_in_thousands
SELECT trunc(l_extendedprice / 1000), count(*) FROM lineitem GROUP BY 1;

-- name: refund_percentages
SELECT round(100.0 * refund / amount), count(*) FROM payments GROUP BY 1;

-- name: mean_cost_per_unit
SELECT ps_suppkey % 10, round(avg(ps_supplycost / nullif(ps_availqty, 0)), 4) FROM partsupp GROUP BY 1;

-- name: best_mean_orders
SELECT o_custkey, round(sum(o_totalprice) / count(*) + 0.0001, 1) AS mean_price FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: cent_endings
SELECT mod(l_extendedprice * 100, 100), count(*) FROM lineitem GROUP BY 1;

-- name: converted_prices
SELECT sum((l_extendedprice * 0.9137)::numeric(12, 2)), max(round(l_extendedprice, -2)) FROM lineitem;

-- name: largest_lines
SELECT l_linenumber, count(*) FROM lineitem l
WHERE l_quantity = (SELECT max(l_quantity) FROM lineitem WHERE l_orderkey = l.l_orderkey) GROUP BY 1;

-- name: last_order_prices
SELECT c_mktsegment, sum((SELECT o_totalprice FROM orders WHERE o_custkey = c_custkey ORDER BY o_orderdate DESC, o_orderkey LIMIT 1))
FROM customer GROUP BY 1;

-- name: first_orders
SELECT extract(year FROM o_orderdate), count(*) FROM orders o
WHERE NOT EXISTS (SELECT 1 FROM orders e WHERE e.o_custkey = o.o_custkey AND e.o_orderdate < o.o_orderdate) GROUP BY 1;

-- name: parts_above_all_costs
SELECT count(*) FROM part WHERE p_retailprice > ALL (SELECT 2 * ps_supplycost FROM partsupp WHERE ps_partkey = p_partkey);

-- name: trailing_spending
SELECT sum((SELECT sum(e.o_totalprice) FROM orders e
            WHERE e.o_custkey = o.o_custkey AND e.o_orderdate BETWEEN o.o_orderdate - 90 AND o.o_orderdate))
FROM orders o WHERE o_orderpriority = '1-URGENT';

-- name: customers_above_nation_mean
SELECT c_nationkey, count(*) FROM customer c
WHERE c_acctbal > (SELECT avg(c_acctbal) FROM customer WHERE c_nationkey = c.c_nationkey AND c_mktsegment = c.c_mktsegment)
  AND (SELECT count(*) FROM orders WHERE o_custkey = c.c_custkey) > 20
GROUP BY 1;

-- name: orders_with_returns
SELECT (EXISTS (SELECT 1 FROM lineitem WHERE l_orderkey = o_orderkey AND l_returnflag = 'R'))::integer, count(*) FROM orders GROUP BY 1;

-- name: distinct_counts_by_mode
SELECT l_shipmode, count(DISTINCT l_orderkey), count(DISTINCT l_partkey), count(DISTINCT l_suppkey) FROM lineitem GROUP BY 1;

-- name: daily_customers_and_clerks
SELECT o_orderdate, count(DISTINCT o_custkey), count(DISTINCT o_clerk) FROM orders GROUP BY 1;

-- name: buyers_by_method
SELECT count(DISTINCT customer_key) FILTER (WHERE method = 'card'),
       count(DISTINCT CASE WHEN refund > 0 THEN customer_key END), count(DISTINCT email)
FROM payments;

-- name: varied_customers
SELECT count(*) FROM (SELECT o_custkey FROM orders GROUP BY 1
                      HAVING count(DISTINCT o_orderpriority) = 5 AND count(DISTINCT o_orderstatus) = 3) AS varied;

-- name: reach_by_segment
SELECT c_mktsegment, count(DISTINCT o_custkey), count(DISTINCT o_orderdate), sum(DISTINCT o_shippriority)
FROM orders JOIN customer ON c_custkey = o_custkey GROUP BY 1;

-- name: clerk_numbers
SELECT substr(o_clerk, 7)::integer % 7, count(*) FROM orders GROUP BY 1;

-- name: padded_keys
SELECT max(concat(lpad(o_orderkey::text, 12, '0'), '/', lower(o_orderpriority))) FROM orders;

-- name: comment_endings
SELECT reverse(right(rtrim(l_comment), 2)), count(*) FROM lineitem GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: masked_addresses
SELECT min(translate(email, '0123456789', '##########')), max(replace(upper(email), '.EXAMPLE', '')) FROM payments;

-- name: keyword_classes
SELECT CASE WHEN l_comment LIKE '%ironic%' THEN 1 WHEN l_comment LIKE 'sl_ly%' THEN 2 WHEN l_comment LIKE '%s' THEN 3 END, count(*)
FROM lineitem GROUP BY 1;

-- name: hashed_sample
SELECT count(*) FROM payments WHERE md5(email) < '1';

-- name: repeated_comments
SELECT o_comment, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: part_name_words
SELECT word, count(*) FROM (SELECT unnest(string_to_array(p_name, ' ')) AS word FROM part) AS words GROUP BY 1;

-- name: regex_word_pair
SELECT count(*) FROM lineitem WHERE l_comment ~ 'furious\w* +(pack|dep)';

-- name: regex_punctuation
SELECT o_orderstatus, count(*) FROM orders WHERE o_comment ~ '[,:!?] [a-f]' GROUP BY 1;

-- name: regex_shop_numbers
SELECT regexp_replace(email, '^.*@shop([0-9]+)\..*$', '\1'), count(*) FROM payments GROUP BY 1;

-- name: regex_vowels
SELECT sum(length(regexp_replace(c_comment, '[aeiou]+', '', 'g'))) FROM customer;

-- name: regex_whitespace
SELECT max(regexp_replace(o_comment, '\s+', '_', 'g')) FROM orders;

-- name: running_customer_totals
SELECT count(*) FROM (SELECT sum(amount) OVER (PARTITION BY customer_key ORDER BY paid_at, order_key) AS total FROM payments) AS totals
WHERE total > 1000000;

-- name: shares_of_customer_total
SELECT count(*) FROM (SELECT o_totalprice / sum(o_totalprice) OVER (PARTITION BY o_custkey) AS share FROM orders) AS shares
WHERE share > 0.3;

-- name: top_parts_by_brand
SELECT p_brand, p_partkey, revenue
FROM (SELECT p_brand, p_partkey, sum(l_extendedprice) AS revenue,
             rank() OVER (PARTITION BY p_brand ORDER BY sum(l_extendedprice) DESC) AS revenue_rank
      FROM lineitem JOIN part ON p_partkey = l_partkey GROUP BY 1, 2) AS ranked
WHERE revenue_rank = 1;

-- name: shipping_cube
SELECT l_returnflag, l_linestatus, l_shipmode, count(*), sum(l_quantity) FROM lineitem
GROUP BY CUBE (l_returnflag, l_linestatus, l_shipmode);

-- name: median_discounted_price_by_year
SELECT extract(year FROM l_shipdate)::int,
       percentile_disc(0.5) WITHIN GROUP (ORDER BY l_extendedprice * (1 - l_discount))
FROM lineitem WHERE l_shipmode = 'AIR' GROUP BY 1;

-- name: supply_cost_spread
SELECT p_size, percentile_disc(0.75) WITHIN GROUP (ORDER BY ps_supplycost)
               - percentile_disc(0.25) WITHIN GROUP (ORDER BY ps_supplycost)
FROM partsupp JOIN part ON p_partkey = ps_partkey GROUP BY 1;

-- name: median_order_by_clerk
SELECT o_clerk, percentile_disc(0.5) WITHIN GROUP (ORDER BY o_totalprice) AS median_price
FROM orders GROUP BY 1 ORDER BY median_price DESC, 1 LIMIT 10;

-- name: median_order_date_by_status
SELECT o_orderstatus, percentile_disc(0.5) WITHIN GROUP (ORDER BY o_orderdate), count(*)
FROM orders GROUP BY 1;

-- name: payments_by_day_of_month
SELECT extract(day FROM paid_at)::int, method, count(*), max(amount) FROM payments GROUP BY 1, 2;

-- name: weekly_late_lines
SELECT date_trunc('week', l_commitdate)::date, count(*) FILTER (WHERE l_receiptdate > l_commitdate + 7)
FROM lineitem WHERE extract(year FROM l_commitdate) = 1996 GROUP BY 1;

-- name: seasonal_revenue
SELECT CASE WHEN extract(month FROM o_orderdate) IN (12, 1, 2) THEN 'winter'
            WHEN extract(month FROM o_orderdate) IN (6, 7, 8) THEN 'summer' ELSE 'other' END,
       c_mktsegment, sum(o_totalprice)
FROM orders JOIN customer ON c_custkey = o_custkey GROUP BY 1, 2;

-- name: days_to_ship_by_weekday
SELECT extract(isodow FROM o_orderdate)::int, round(avg(l_shipdate - o_orderdate), 2)
FROM orders JOIN lineitem ON l_orderkey = o_orderkey GROUP BY 1;

-- name: rounded_taxes
SELECT l_linestatus, sum(round(l_extendedprice * l_tax, 2)), sum(ceil(l_extendedprice * l_discount))
FROM lineitem GROUP BY 1;

-- name: markup_by_manufacturer
SELECT p_mfgr, round(avg(p_retailprice / ps_supplycost), 2)
FROM part JOIN partsupp ON ps_partkey = p_partkey GROUP BY 1;

-- name: discount_rates_by_supplier
SELECT l_suppkey, round(100 * sum(l_extendedprice * l_discount) / sum(l_extendedprice), 3) AS rate
FROM lineitem GROUP BY 1 ORDER BY rate DESC, 1 LIMIT 10;

-- name: price_deviation_by_instruction
SELECT l_shipinstruct, round(stddev_pop(l_extendedprice)::numeric, 1), sum(abs(l_quantity - 25))
FROM lineitem GROUP BY 1;

-- name: orders_above_twice_own_mean
SELECT count(*) FROM orders o
WHERE o_totalprice > 2 * (SELECT avg(o_totalprice) FROM orders i WHERE i.o_custkey = o.o_custkey);

-- name: suppliers_by_stock
SELECT s_name, (SELECT sum(ps_availqty) FROM partsupp WHERE ps_suppkey = s_suppkey) AS stock
FROM supplier ORDER BY stock DESC, 1 LIMIT 10;

-- name: orders_shipped_only_by_land
SELECT o_orderpriority, count(*) FROM orders
WHERE o_orderdate >= date '1997-01-01' AND NOT EXISTS (
  SELECT 1 FROM lineitem WHERE l_orderkey = o_orderkey AND l_shipmode NOT IN ('TRUCK', 'RAIL'))
GROUP BY 1;

-- name: reorders_within_a_week
SELECT count(*) FROM orders o WHERE EXISTS (
  SELECT 1 FROM orders n WHERE n.o_custkey = o.o_custkey
  AND n.o_orderdate > o.o_orderdate AND n.o_orderdate <= o.o_orderdate + 7);

-- name: yearly_parts_and_suppliers
SELECT extract(year FROM l_shipdate)::int, count(DISTINCT l_partkey), count(DISTINCT l_suppkey), sum(l_quantity)
FROM lineitem WHERE l_returnflag = 'R' GROUP BY 1;

-- name: variety_by_brand
SELECT p_brand, count(DISTINCT p_type), count(DISTINCT p_container), count(DISTINCT p_size) FROM part GROUP BY 1;

-- name: urgent_and_all_customers
SELECT count(DISTINCT o_custkey), count(DISTINCT o_orderdate),
       count(DISTINCT CASE WHEN o_orderpriority = '1-URGENT' THEN o_custkey END)
FROM orders;

-- name: busiest_clerks
SELECT o_clerk, count(DISTINCT o_custkey) AS customers, count(DISTINCT o_orderdate)
FROM orders GROUP BY 1 ORDER BY customers DESC, 1 LIMIT 10;

-- name: comment_word_counts
SELECT length(o_comment) - length(replace(o_comment, ' ', '')) + 1, count(*) FROM orders GROUP BY 1;

-- name: phone_exchanges
SELECT split_part(c_phone, '-', 2), count(*), min(c_name) FROM customer GROUP BY 1;

-- name: shipping_labels
SELECT lower(l_shipmode) || '/' || left(l_shipinstruct, 4) || '/' || l_returnflag, count(*)
FROM lineitem GROUP BY 1;

-- name: comments_by_initial
SELECT upper(left(ltrim(ps_comment), 1)), count(*), max(strpos(ps_comment, 'deposits'))
FROM partsupp GROUP BY 1;

-- name: regex_adverbs
SELECT o_orderstatus, count(*) FROM orders WHERE o_comment ~ '^[a-z]+ly [a-z]+ly ' GROUP BY 1;

-- name: regex_colors
SELECT p_mfgr, count(*) FROM part WHERE p_name ~ '.*(red|green|blue) (almond|lemon|lime).*' GROUP BY 1;

-- name: regex_address_digits
SELECT length(regexp_replace(c_address, '[^0-9]', '', 'g')), count(*) FROM customer GROUP BY 1;

-- name: mean_days_between_orders
SELECT round(avg(days), 2), max(days) FROM (
  SELECT o_orderdate - lag(o_orderdate) OVER (PARTITION BY o_custkey ORDER BY o_orderdate) AS days
  FROM orders) AS intervals;

-- name: weekly_moving_revenue
SELECT l_shipdate, sum(sum(l_extendedprice)) OVER (ORDER BY l_shipdate ROWS 6 PRECEDING)
FROM lineitem GROUP BY 1;

-- name: customers_lost_in_1998
SELECT count(*) FROM (
  SELECT o_custkey FROM orders WHERE extract(year FROM o_orderdate) = 1997
  EXCEPT SELECT o_custkey FROM orders WHERE extract(year FROM o_orderdate) = 1998) AS lost;
