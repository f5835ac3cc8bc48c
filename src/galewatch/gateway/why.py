"""Why a decision was made, from the log alone."""

import msgspec
from aiohttp import web

from galewatch.gate.decisions import Decision, Voter
from galewatch.gate.records import Report, unpack_record
from galewatch.gateway.backend import Backend
from galewatch.gateway.decisions import read_decision
from galewatch.gateway.http import BACKEND, authorize, json_response

routes = web.RouteTableDef()


@routes.get(r"/v1/decisions/{number:[1-9]\d{0,17}}/why")
async def get_why(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend = request.app[BACKEND]
    decision = msgspec.json.decode(
        await read_decision(backend, int(request.match_info["number"])), type=Decision
    )
    voters = sorted(decision.supporters + decision.others, key=lambda voter: voter.replica)
    return json_response({"decision": decision, "votes": [await _vote(backend, decision, v) for v in voters]})


async def _vote(backend: Backend, decision: Decision, voter: Voter) -> dict[str, object]:
    (entry,) = [entry for entry in await backend.log.entries_at(voter.position, 1) if entry.count]
    report = unpack_record(entry.payload)
    assert isinstance(report, Report)
    proposal = next(p for p in report.proposals if p.need == (decision.kind, decision.subject))
    return {
        "replica": voter.replica,
        "position": voter.position,
        "counted": voter in decision.supporters,
        **msgspec.structs.asdict(proposal),
    }
