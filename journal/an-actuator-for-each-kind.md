# An actuator for each kind

**Problem.** With one actuator, a fleet had to choose between Kubernetes and its own scripts.

A kind's mode now depends on the policy as well as on the settings. Three places could join them. Only the last was built.

| Option | Why not, or why |
|---|---|
| Write the setting's name into each action at its commit | A pending action would go on waiting for an actuator that the policy no longer names |
| Pass the policy to every caller of `Controls.mode` | It changes each caller in the arbiter, and executors would need the whole policy |
| **Keep the map from kind to setting in `Controls`, and renew it with each policy** | No caller changes. Old data has an empty map, which is right for it |

A claim already named its actuator, and an attempt was already settled where it was claimed. So a policy that moves a kind needs no new rule: it is a change of the setting, for that kind.

An unset actuator puts its kinds in shadow mode, and never falls back to the default one, which may do something else under the same kind's name.
Kubernetes under any name is refused beside tenants that a label names, even if no throttle goes to it, since a later policy could send it one.

In half of the simulator's runs the tenants' kinds have a named actuator with credentials, which faults move. It is never unset there, because the checker does not read settings.
`tests/gate/orders/test_named_actuators.py` covers that.
