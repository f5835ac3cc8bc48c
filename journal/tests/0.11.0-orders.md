# Testing the fixes of holds, vetoes, retries and severities for 0.11.0

A model-run tester that wrote none of them read the fixes of bugs 5020 to 5027, 5042 and 5090, and tried them on five real machines on one host, at a load average of over 100. Each find was repeated, and passed with its trigger left out. The same tester then wrote the fixes below, which nobody else has tested.

## Found

| bug | what happened | now |
|---|---|---|
| [5480](../bug-5480-a-claimed-retry-outlives-a-resolve.md) | A retry that the actuator had turned away ran after `resolve done` | Fixed |
| [5481](../bug-5481-a-lift-of-what-nobody-saw.md) | `release` lifted another person's hold, unseen | Fixed in the command and the Python client |
| [5482](../bug-5481-a-lift-of-what-nobody-saw.md) | The Python client's resume lifted another person's stop, unseen | Fixed |
| [5483](../bug-5483-a-new-gateway-logs-no-hold.md) | A gateway that started while the gates were stuck logged no hold or mode | Fixed, but for a team's cancel |
| [5484](../bug-5484-an-edit-of-severity-misses-standing-pages.md) | An edit that raised a kind's severity left its standing pages low | Open |

## Held

- **A rolling upgrade from 0.10.0,** with a veto, two people's holds on one host, a team's holds by name, rack and incident, and six waiting approvals. All stood afterwards, as did each hold that was logged on the way. The old veto bound the other drain until its symptom went, and the team's hold covered another team's pod. Nothing was wrongly withheld after a release or an approval.
- **Gates paused for 18 s.** The command's holds, modes, cancels, retraction and stop were each logged, and listed once.
- **Two drains on one host.** After a person's undrain, neither ran again, also when the first one's symptom had gone.
- **Severity.** A critical approval raised an incident of `info` again. `old_veto` had the severity of the kind that it blocked.
- **`act`** on a healthy pod of a held host was refused or blocked, with no host, a wrong one, or a space after the pod's name.
- **Load and faults,** with teams, incidents and retries: 3,777 requests and 1,194 actions, checked by an earlier tester's checker. It found no loss or wrong answer. The three cores were so crowded that only two faults fitted, and one machine took 75 s to be ready after a pause. That run had no control, so it says nothing of speed.

## Review of the checks that changed

| check | as strict as the manual? |
|---|---|
| `_may_have_left_unwell` | **No.** The manual says that such a veto stands, and the checker accepts either fate, so it would miss that half of bug 5022. Only the gate's own test holds the rule. |
| `was_finished` | **No.** It allows any retry that was unfinished at the resolve, even a pending one, which hid bug 5480. It still does, and now also allows that retry the outcome `unknown`. The gate's tests hold the rule. |
| A scoped release by name needs no target in scope | Yes. The checker and the simulation both still lift only the sender's own. |
| `takes_in` | Yes. It accepts only what the matchers prove. |
| A release with `placed_by` is stale only by that author's hold | Yes. It sees no vetoes, so by reading it may raise a false alarm where that author also has one. |
| A veto binds kinds with the same effect, and a team's hold every instance | Yes |
| No retry after `resolve done` | Only for a retry that has not been decided |
| The tests of 3707 and 3708 | Yes. Each asserts the new rule, beside a target or an order that it must not cover. |
| A wrong host is refused, and no longer blocked | Yes. Nothing runs, and the true host is still shown to be blocked. |
| The edit's hold is the veto's author's | Yes. Another person's is shown to fail in `test_holds_across_edits.py`. |
| `resume --placed-by` in three tests | Yes. The refusal has its own test. |

## Leads

- A hold that comes after `act` on a pod that nothing places does not abort it, unless it is on the named host. This was seen once, and [is admitted](../bug-5025-act-names-another-host.md).
- An unscoped `act` that names one service and another's unlisted pod reached the actuator, though that pod's samples came from a held host. This was seen once. Whether harm follows depends on the actuator.
- By reading, the checker's `_may_be_held_back` does not know of another kind's veto.
- Not tried: the console, which was only read, full disks, retractions after a departure, the edit of bug 5020, and rollbacks of two kinds.
