-- A terminal can sell and pay prizes, and reads only the columns that those statements name.
CREATE ROLE IF NOT EXISTS draw_night_terminal LOGIN;
GRANT INSERT ON purchases, tickets, raffle_entries TO draw_night_terminal;
GRANT SELECT (purchase_id) ON purchases TO draw_night_terminal;
GRANT SELECT (draw_id, status) ON draws TO draw_night_terminal;
GRANT SELECT (player_id, balance_cents), UPDATE (balance_cents) ON accounts TO draw_night_terminal;
GRANT SELECT (purchase_id, line_number, prize_cents, claimed_at), UPDATE (claimed_at) ON prizes
  TO draw_night_terminal;

-- An analyst can read every table and write none.
CREATE ROLE IF NOT EXISTS draw_night_analyst LOGIN;
GRANT SELECT ON draws, retailers, purchases, tickets, prizes, accounts, raffle_entries, fraud_watch
  TO draw_night_analyst;
