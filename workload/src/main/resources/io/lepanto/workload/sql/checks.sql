-- Statements of the benchmark itself: the reads that resolve an unknown outcome, and the read-back.

-- name: find_purchase
SELECT 1 FROM purchases WHERE purchase_id = :purchase_id;

-- name: find_claim
SELECT 1 FROM prizes
WHERE purchase_id = :purchase_id AND line_number = :line_number AND claimed_at = :claimed_at;

-- name: find_closed_draw
SELECT 1 FROM draws WHERE draw_id = :draw AND status <> 'open';

-- name: find_recorded_numbers
SELECT 1 FROM draws WHERE draw_id = :draw AND status = 'drawn';

-- name: find_prizes
SELECT 1 FROM prizes WHERE draw_id = :draw LIMIT 1;

-- name: prize_totals
SELECT draw_id, match_count, count(*), sum(prize_cents), bit_xor(purchase_id), sum(line_number)
FROM prizes
GROUP BY draw_id, match_count
ORDER BY draw_id, match_count;

-- name: read_purchases
SELECT purchase_id, draw_id, retailer_id, terminal_id, player_id, amount_cents, sold_at
FROM purchases WHERE purchase_id BETWEEN :first_id AND :last_id;

-- name: read_tickets
SELECT purchase_id, line_number, draw_id, numbers, stake_cents, sha256(receipt)
FROM tickets WHERE purchase_id BETWEEN :first_id AND :last_id;

-- name: read_raffle_entries
SELECT draw_id, serial_number, purchase_id FROM raffle_entries;

-- name: read_balances
SELECT player_id, balance_cents FROM accounts WHERE balance_cents <> :usual_balance_cents;

-- name: read_claims
SELECT purchase_id, line_number, claimed_at FROM prizes WHERE claimed_at IS NOT NULL;

-- name: live_totals
SELECT count(*), (SELECT count(*) FROM tickets WHERE purchase_id >= :first_id),
       coalesce(sum(amount_cents), 0)
FROM purchases WHERE purchase_id >= :first_id;

-- name: history_tickets
SELECT draw_id, count(*),
       bit_xor((1 + (purchase_id * 16 + line_number) % 2147483647)
               * (1 + (numbers * 4099 + stake_cents) % 2147483647))
FROM tickets WHERE purchase_id < :first_live_id
GROUP BY draw_id
ORDER BY draw_id;

-- name: history_purchases
SELECT draw_id, count(*),
       bit_xor((1 + (purchase_id * 40009 + terminal_id) % 2147483647)
               * (1 + (coalesce(player_id, -1) * 600000007 + retailer_id::bigint * 20011 + amount_cents
                       + extract(epoch FROM sold_at)::bigint * 900000011) % 2147483647))
FROM purchases WHERE purchase_id < :first_live_id
GROUP BY draw_id
ORDER BY draw_id;
