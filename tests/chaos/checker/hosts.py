"""Who votes and who keeps whose copy, as crates/coscatter/src/reference says."""


class Hosts:
    def __init__(self, host_of):
        self.host_of = host_of
        self.ranks = [[r for r, h in enumerate(host_of) if h == host] for host in range(max(host_of) + 1)]
        count = len(self.ranks)
        if count >= 5 and len(host_of) > 5:
            voters = [self.ranks[n * count // 5][0] for n in range(5)]
        else:
            in_turn = sorted(range(len(host_of)), key=lambda r: (self.ranks[host_of[r]].index(r), host_of[r]))
            voters = in_turn[: 4 if count == 2 else 5]
        self.voters = set(voters)
        self.odd_voters = set(voters[: (len(voters) - 1) | 1])

    def majority_without(self, ranks):
        return 2 * len(self.voters - set(ranks)) > len(self.voters)

    def partner(self, rank):
        """The rank that has the copy of this rank's block."""
        listed, largest = [it for host in self.ranks for it in host], max(self.ranks, key=len)
        others = [it for it in listed if it not in largest]
        if others and len(largest) > len(others):
            mine, theirs = (largest, others) if rank in largest else (others, largest)
            return theirs[mine.index(rank) % len(theirs)]
        places = len(largest) * max(1, len(listed) // (3 * len(largest))) if others else 1
        return listed[(listed.index(rank) + places) % len(listed)]

    def may_lose_disks(self, ranks):
        """Whether the documents promise that nothing is lost with the disks of these ranks."""
        ranks = set(ranks)
        blocks_safe = not any(self.partner(rank) in ranks for rank in ranks)
        return blocks_safe and self.may_lose_log(ranks)

    def may_lose_log(self, ranks):
        return len(self.voters & set(ranks)) <= len(self.voters) // 2

    def needs_an_operator(self, ranks, for_blocks):
        """Whether these ranks' stores hold both copies of a block, or else could go on as the job by themselves."""
        if for_blocks:
            return any(self.partner(rank) in ranks for rank in ranks)
        return 2 * len(self.odd_voters & set(ranks)) > len(self.odd_voters)
