-- One purchase: prepared statements sent in one round trip, which form one implicit
-- serializable transaction. :name marks a bind parameter.

-- A closed draw yields NULL and fails with 23502. A repeated purchase_id fails with 23505.
-- name: insert_purchase
INSERT INTO purchases (purchase_id, draw_id, retailer_id, terminal_id, player_id, amount_cents, sold_at)
VALUES (:purchase_id,
        (SELECT draw_id FROM draws WHERE draw_id = :draw_id AND status = 'open'),
        :retailer_id, :terminal_id, :player_id, :amount_cents, :sold_at);

-- One row for each of the purchase's 1 to 10 tickets.
-- name: insert_tickets
INSERT INTO tickets (purchase_id, line_number, draw_id, numbers, stake_cents, receipt)
VALUES (:purchase_id, :line_number, :draw_id, :numbers, :stake_cents, :receipt);

-- Account purchases only. An insufficient balance fails with 23514.
-- name: debit_account
UPDATE accounts SET balance_cents = balance_cents - :amount_cents WHERE player_id = :player_id;

-- Raffle purchases only. A serial number that is already sold fails with 23505.
-- name: insert_raffle_entry
INSERT INTO raffle_entries (draw_id, serial_number, purchase_id)
VALUES (:draw_id, :serial_number, :purchase_id);

-- A prize claim is a transaction of its own. It pays only if it returns a row, so at most once.
-- name: claim_prize
UPDATE prizes SET claimed_at = :claimed_at
WHERE purchase_id = :purchase_id AND line_number = :line_number AND claimed_at IS NULL
RETURNING prize_cents;
