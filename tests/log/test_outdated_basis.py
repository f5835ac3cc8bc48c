"""A writer can tell from the leader's refusal what its basis lacks."""

from galewatch.log.ledger.basis import Basis, Lack, Outdated
from galewatch.log.ledger.orders import pack_record
from galewatch.log.ledger.tokens import Grant, Right
from tests.log.stage import Stage


def test_a_write_that_another_persons_login_has_overtaken_is_known_to_lack_only_the_tokens():
    """Bug 5026. The gateway sends only such a write again."""
    stage = Stage.running()
    stage.write(pack_record(Grant.of("pia", "digest", [Right("read")])))
    request = stage.submit(b"stop", basis=Basis(generation=0, tokens_index=0))
    stage.run(1)
    assert Outdated(stage.answers[request].reason).lack is Lack.TOKENS
