"""Work that goes on after its question has been refused."""
import time

from cases import open_bug
from cluster import places, until
from sharding import answer, lone_node


@open_bug("AW3", r"the large question got 503; 20 s later no request is listed, and a small one gets 429")
def capacity_among_many_candidates() -> str:
    node, small = lone_node(), {"k": 5, "seconds": 6, "factor": 1.5, "fresh": True}
    node.save(0, "drops", places(200_000))
    assert until(lambda: node.plan(**small)[0] == 201)
    code = node.plan(radius="500km", capacity=20, sites=places(200_000, 1).round(6).tolist(), seconds=10)[0]
    time.sleep(20)
    listed = answer(node, "GET", "/v1/requests")[1]["requests"]
    return f"the large question got {code}; 20 s later {listed or 'no request'} is listed, and a small one gets {node.plan(**small)[0]}"
