"""A record, indexed: which batch made which version, and which plans were seen when."""
from collections import Counter, defaultdict


class History:
    def __init__(self, events):
        self.events = events
        self.kinds = defaultdict(list)
        for event in events:
            self.kinds[event["kind"]].append(event)
        self.space, self.partitions = (self.kinds["run"][0][field] for field in ("space", "partitions"))
        self.skew = self.kinds["run"][0].get("skew", 0)
        self.batches = {batch["content"]: batch["places"] for batch in self.kinds["batch"]}
        self.acknowledged = self.replies("put", 200)
        self.versions = defaultdict(dict)
        for put in self.acknowledged:
            self.versions[put["partition"]].setdefault(put["body"]["version"], put["content"])
        self.sightings = self.replies("post", 201) + self.replies("latest", 200) + [
            get for get in self.replies("get", 200) if not get["part"]]
        self.plans = {reply["body"]["id"]: reply["body"] for reply in self.sightings}
        self.files = {(get["plan"], get["part"]): get["body"] for get in self.replies("get", 200)}
        self.last_places = {}
        self.questions = {event["question"]["epsilon"]: event for event in self.kinds["question"]}

    def replies(self, kind, status):
        return [reply for reply in self.kinds[kind] if reply["status"] == status]

    def file(self, plan, part):
        return self.files.get((plan, part))

    def asking_of(self, plan):
        return self.questions.get(plan["question"]["epsilon"])

    def question_of(self, plan):
        return (self.asking_of(plan) or {}).get("question")

    def knows(self, partition, version):
        return all(earlier in self.versions[partition] for earlier in range(1, version + 1))

    def places(self, partition, version):
        """Goes on from the last call, so it is quick for versions in their order."""
        reached, places = self.last_places.get(partition, (0, Counter()))
        if reached > version:
            reached, places = 0, Counter()
        self.last_places[partition] = version, places
        for earlier in range(reached + 1, version + 1):
            for place, count in self.batches[self.versions[partition][earlier]]:
                places[tuple(place)] += count
        return places.copy()
