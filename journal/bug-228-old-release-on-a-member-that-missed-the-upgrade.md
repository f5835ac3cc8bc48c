# 228. 0.5.0 can start on a member that missed the upgrade, and act

Admitted in [the frozen release's entry](frozen-release.md).

**Cause.** To act, 0.5.0 needs three members. Two may miss an upgrade, and a third was open to it between the hand-over and the
moment at which its gate marked the folder, or for good if that write failed.

**Fix and test.** Those of [104](bug-104-abandoned-upgrade.md): three folders are marked before a hand-over can take effect. 0.5.0 still starts on
the other two, and has no majority. Starting it on a backup is the documented way back, and begins stopped.

**Cost.** As for 104.
