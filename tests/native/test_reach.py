"""The counts by service agree with plain sets."""

import random
from array import array

import pytest

from galewatch.native import reach


@pytest.mark.parametrize("seed", range(20))
def test_counts_agree_with_plain_sets(seed):
    rng = random.Random(seed)
    numbers = [rng.randrange(60) for _ in range(rng.choice([0, 1, 5, 40]))]
    touched, served = sorted({n // 2 for n in numbers}), sorted({n // 2 for n in numbers if n % 2})
    its = reach.reach_of(array("i", numbers).tobytes())
    assert (reach.services_in(its), reach.services_in(its, only_ready=True)) == (touched, served)

    before = [rng.randrange(3) for _ in range(30)]
    counts, had = array("i", before), array("i", [rng.randrange(9) for _ in before])
    reach.add(its, counts, 2)
    reach.add(its, counts, -1, only_ready=True)
    assert list(counts) == [n + 2 * (at in touched) - (at in served) for at, n in enumerate(before)]
    assert reach.first_above(its, counts, 3) == next((one for one in touched if counts[one] > 3), reach.NONE)
    assert list(reach.short_of(its, had, counts, 2)) == [one for one in served if had[one] - counts[one] < 2]


@pytest.mark.parametrize("slot", [-1, 3])
def test_a_service_with_no_count_is_an_error(slot):
    its, counts = reach.reach_of_service(slot), array("i", [0, 0, 0])
    with pytest.raises(IndexError):
        reach.add(its, counts, 1)
    with pytest.raises(IndexError):
        reach.first_above(its, counts, 0)
    with pytest.raises(IndexError):
        list(reach.short_of(its, counts * 2, counts, 1))
