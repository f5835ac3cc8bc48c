from tests.simulation.aimed import one_gate_alone_decides_nothing, simulate_aimed


def test_no_decision_appears_behind_an_answer_when_an_entry_is_set_aside():
    outcome = simulate_aimed(one_gate_alone_decides_nothing, 0)
    assert outcome.failure is None
    assert outcome.marks["gate: an entry was set aside"] and outcome.marks["decision: blocked"]
