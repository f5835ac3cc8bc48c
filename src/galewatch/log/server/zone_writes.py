"""Takes the routine records of a zone's other machines, and passes them on to the leader joined.

A large cluster has hundreds of workers and executors, and in a storm each writes once a round. Their calls
would fill the leader's thread, so each follower answers those of its own zone, and a share of those of the
leader's. A record may be sent again, so whenever this way fails, its writer turns to the leader itself.
"""

from collections.abc import Awaitable, Callable

from galewatch.errors import InvalidInput, Unavailable
from galewatch.log import api
from galewatch.log.entries import Appended, Kind
from galewatch.log.joiner import RecordJoiner
from galewatch.log.ledger import orders
from galewatch.log.ledger.basis import can_join
from galewatch.log.raft.member import Member


class ZoneWrites:
    def __init__(
        self, member: Member, ask_leader: Callable[[api.ForLeader], Awaitable[api.FromLeader]]
    ) -> None:
        self._member, self._ask_leader = member, ask_leader
        self._joiner = RecordJoiner(self._pass_on, member.state.settings.zone_gap_s)

    def on_write(self, write: api.Write) -> Awaitable[Appended]:
        if write.kind != Kind.RECORD or not can_join(
            record_type := orders.record_type(write.payload), write.basis
        ):
            raise InvalidInput("only a routine record may go to the leader by way of its zone's member")
        if not self._follows_leader:
            raise Unavailable(f"{self._member.state.name} leads the log, or is out of touch with its leader")
        return self._joiner.add(write, record_type, resend=True)

    def tick(self) -> None:
        if not self._follows_leader:
            self._joiner.give_up()

    @property
    def _follows_leader(self) -> bool:
        return not self._member.leads and self._member.state.talks_with_leader

    async def _pass_on(self, write: api.Write, _: bool) -> Appended:
        reply = await self._ask_leader(api.ForLeader(write, pass_on=True))
        if reply.appended is None:
            raise Unavailable(reply.declined.reason if reply.declined else "the leader did not append it")
        return reply.appended
