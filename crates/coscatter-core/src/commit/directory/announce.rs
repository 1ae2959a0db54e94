//! What a rank posts to the seeds, and how often.

use super::*;

impl Directory {
    pub(super) fn greeting(&self, now: Time, others: Vec<Claim>) -> Post {
        Post::Hello { claim: self.own.claim(now), others, impatient: false, away: vec![], store: self.store }
    }

    fn next_few_claims(&mut self, now: Time) -> Vec<Claim> {
        let ring = self.seats.range(self.turn..).chain(self.seats.range(..self.turn));
        let few: Vec<Claim> = ring.take(FEW_CARDS).map(|(_, seat)| seat.claim(now)).collect();
        self.turn = few.last().map_or(self.turn, |last| last.card.rank);
        few
    }

    /// Many ranks may post all their claims at once, so between times only those in dispute go.
    fn all_claims_if_due(&mut self, now: Time) -> Vec<Claim> {
        let disputed: Vec<Claim> = self.disputed.iter().map(|held| held.at(now)).collect();
        let is_due = now >= self.all_claims_at;
        if is_due {
            self.all_claims_at = now + (GAP_PER_CLAIM * self.card().terms.size).min(MAX_CLAIMS_GAP);
        }
        let goes = |rank: Rank| is_due || disputed.iter().any(|claim| claim.card.rank == rank);
        let known = self.seats.iter().filter(|(rank, _)| goes(**rank)).flat_map(|(_, seat)| seat.claims(now));
        known.chain(disputed.iter().cloned()).collect()
    }

    pub(super) fn announce(
        &mut self,
        now: Time,
        voice: Voice,
        founder: Option<SocketAddr>,
        away: Option<Vec<Rank>>,
    ) {
        let others = match voice {
            Voice::OwnCard => self.next_few_claims(now),
            Voice::AllCards => self.all_claims_if_due(now),
            Voice::Quiet => Vec::new(),
        };
        // Each answer is a connection of the seed's, and is of use only to a rank that has not joined.
        // Its store may have taken most of its timeout to open, so its age counts too.
        let impatient = away.is_none() && (self.gap > 30 * FIRST_GAP || now > 60 * FIRST_GAP);
        let away = away.unwrap_or_default();
        let hello = match &self.refusal {
            Some((stop, _)) if self.has_withdrawn => Post::Withdrawn(stop.clone()),
            _ => Post::Hello { claim: self.own.claim(now), others, impatient, away, store: self.store },
        };
        self.owes_hello = false;
        for to in self.seeds.clone().into_iter().chain(founder) {
            self.post(to, &hello);
        }
        // The seeds take about a thousand posts a second from the whole job, however large it is.
        let per_rank = Duration::from_millis(self.card().terms.size.into());
        self.gap = (2 * self.gap).max(per_rank / 4).min(per_rank.max(Duration::from_millis(500)));
        let jitter = (mix(self.card().incarnation.0 ^ now.as_nanos() as u64) % 512) as u32;
        (self.announced_at, self.hello_at) = (now, Some(now + self.gap * (768 + jitter) / 1024));
    }
}
