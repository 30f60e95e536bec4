"""A client for depot, the distributed k-center service: arrays or data frames in, sites out."""

from depot._cluster import Cluster
from depot._errors import DepotError
from depot._plan import Plan, Progress
from depot._stream import StreamSender

__all__ = ["Cluster", "DepotError", "Plan", "Progress", "StreamSender"]
