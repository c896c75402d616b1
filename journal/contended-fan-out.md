# Concurrent writes to every fragment

## Problem

On 256 one-core machines, four clients each sent the same batch of `GRANT` statements, and aborted each other for a minute.
Wound-wait should let the oldest finish. The guess was that a client's retry, which has a new priority, defeats that.
