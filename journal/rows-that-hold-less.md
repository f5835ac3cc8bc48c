# Rows that hold only what their condition needs

The aim was to halve the tables. A series had a row of 520 bytes in the gate, and again in its replicas. **It was missed.**

A row now has its trace only if a rollback may read it, and the fields of `out_of`, overrides and meters only where they are used. Without a trace it takes 360 bytes.

**The wrong guess** was that a rollback reads only its own condition's trace. It also reads other signals' traces, as signs of another cause. So the default policy's rows are still 520 bytes.

**What failed.** Leaving traces out in the replicas alone broke the rule that a replica's tables equal the gate's. Twelve tests caught that, and it was reverted.

Narrower times and positions in the buffer were not tried.
