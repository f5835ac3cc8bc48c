# Testing the fixes of recoveries, drills and receivers

A model-run tester read these fixes and tried them on real processes. It found bugs [2485](../bug-2485-an-archives-outage-made-a-recovery-yield.md) and [2486](../bug-2486-a-drills-own-page-closed-an-incident.md).

**What held.**
- A rolling upgrade from 0.8.0 under a shared page and a trouble, with mock receivers by host name. Then a new routing key, a moved pager, an unset receiver and a kill of all five. Nothing was closed early at any stage, or left open at the end.
- Five members that started without the recovered log waited, and began once three had it in their data folders.
- Five old members that returned after a real recovery were stopped, with the archive up.
- A drill that was not resumed closed nothing.

**Seen once, and not fixed.** When a target leaves a page that 0.8.0 raised, its summary becomes "The page ... still stands for h3", with no reason.

| changed check | verdict |
|---|---|
| `galewatch_lab/chaos/disasters.py`, "lose majority" | Weaker, and rightly: a leader that is cut off gives positions to entries that never commit. The head before the fault is a floor that `recover` cannot lower. Read, not run |
| `test_start_check.py` | As strict. The extra count is the second sighting |
| `test_former_members.py` | The same assertions, on a scene that is now a real recovery |
| `test_paging.py` | No longer orders two resolves to different keys, which nothing promises. Stricter on their number |
| `test_receivers.py`, `test_page_floods.py` | As strict, or stricter |

**Leads, from reading only.** A drill may repeat to Alertmanager an inherited alert that its original has since resolved. A halted machine's `paging` process does not know that it is in a drill. Once old members have counted as the original, one of them alone keeps stopping the recovered cluster.

**Not tried.** The chart, a slow archive at start, changes of machines, slow or TLS names, and a model's `Retry-After`.
