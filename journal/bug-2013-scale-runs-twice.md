# Bug 2013: a scale ran twice once its autoscaler was deleted

**Found by** a model-run tester, on a real control plane. One action raised `maxReplicas`, lost its answer, and then raised `replicas`.

**Cause.** The only mark was on the autoscaler and went with it, so the attempt was called void.

**Fix.** An attempt first pins the autoscaler's UID on the workload. If that autoscaler has gone, the action is overruled.
A running mark on the workload would have been simpler, but an abort between the two writes would then leave a scale in force that had changed nothing.

**Test.** `tests/actuators/kubernetes/test_interleavings.py`: `test_a_scale_is_made_once_and_is_called_refused_only_if_it_was_not`.

**Cost.** One more write and three more reads under an autoscaler. Not timed.
