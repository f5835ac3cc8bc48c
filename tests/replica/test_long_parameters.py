"""A parameter from a label may be as long as the label. Only what a reasoner makes up is limited."""

import msgspec
import pytest

from galewatch.replica.reasoner import Conclusion

LONG = {"query": "q" * 1025}


def test_a_reasoner_may_repeat_a_long_parameter_of_its_question():
    assert Conclusion(True, LONG | {"by": 2}, "", []).bounded(LONG).params == LONG | {"by": 2}


@pytest.mark.parametrize("asked", [{}, {"query": "r" * 1025}])
def test_it_may_not_make_one_up(asked):
    with pytest.raises(msgspec.ValidationError):
        Conclusion(True, LONG, "", []).bounded(asked)
