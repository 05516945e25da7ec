//! The messages in flight, and the stalls that hold some of them back.

use std::collections::{BTreeSet, VecDeque};

use liveshard_raft::{Answer, Body, Entry, Member, Message, Ticket};

#[derive(Clone)]
pub enum Delivery {
    Message(Message),
    Query(Ticket),
    Answer(Ticket, Answer),
    /// The result of `Effect::LoadEntries`, which returns to the sender.
    LoadedEntries(Vec<Entry>),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    PreVote,
    Vote,
    Replication,
    Read,
}

impl TrafficClass {
    pub const ALL: [Self; 4] = [Self::PreVote, Self::Vote, Self::Replication, Self::Read];

    /// A vote or an append that crosses a stall deposes the stale leader at once.
    pub fn get_stall_probability(self) -> f64 {
        match self {
            Self::Vote | Self::Replication => 0.9,
            Self::Read => 0.7,
            Self::PreVote => 0.2,
        }
    }
}

impl Delivery {
    /// Returns `None` for a delivery that does not cross the network.
    fn get_class(&self) -> Option<TrafficClass> {
        Some(match self {
            Self::Message(message) => match message.body {
                Body::PreVote { .. } | Body::PreVoteResponse { .. } => TrafficClass::PreVote,
                Body::Vote { .. } | Body::VoteGranted { .. } => TrafficClass::Vote,
                _ => TrafficClass::Replication,
            },
            Self::Query(_) | Self::Answer(..) => TrafficClass::Read,
            Self::LoadedEntries(_) => return None,
        })
    }
}

/// The sender, the receiver and the content.
type Packet = (Member, Member, Delivery);

/// Holds back `classes` on the links from and to the side of `leader` and `followers`.
pub struct Stall {
    pub leader: Member,
    /// Whether `leader` resigns and campaigns once it has appended a joint entry.
    pub is_leader_resigning: bool,
    pub followers: BTreeSet<Member>,
    pub classes: BTreeSet<TrafficClass>,
}

impl Stall {
    pub fn has_link(&self, from: Member, to: Member) -> bool {
        let is_with_leader = |member| member == self.leader || self.followers.contains(&member);
        is_with_leader(from) != is_with_leader(to)
    }
}

#[derive(Default)]
pub struct Network {
    pub queue: VecDeque<Packet>,
    pub stall: Option<Stall>,
    stalled_packets: Vec<Packet>,
}

impl Network {
    /// Removes the packet at `position`, and returns it unless its link is stalled.
    pub fn take_packet(&mut self, position: usize) -> Option<Packet> {
        let (from, to, delivery) = self.queue.remove(position)?;
        if let Some((stall, class)) = self.stall.as_mut().zip(delivery.get_class())
            && stall.classes.contains(&class)
            && stall.has_link(from, to)
        {
            if class == TrafficClass::Vote {
                // A response to a pre-vote would reveal the term of this campaign.
                stall.classes.insert(TrafficClass::PreVote);
            }
            self.stalled_packets.push((from, to, delivery));
            return None;
        }
        Some((from, to, delivery))
    }

    pub fn drop_first_packet(&mut self) {
        self.queue
            .pop_front_if(|(.., delivery)| delivery.get_class().is_some());
    }

    pub fn duplicate_first_packet(&mut self) {
        let packet = self
            .queue
            .front()
            .filter(|(.., delivery)| delivery.get_class().is_some());
        self.queue.extend(packet.cloned());
    }

    pub fn drop_packets_from(&mut self, member: Member) {
        self.queue.retain(|(from, ..)| *from != member);
        self.stalled_packets.retain(|(from, ..)| *from != member);
    }

    pub fn end_stall(&mut self) {
        self.stall = None;
        self.queue.extend(self.stalled_packets.drain(..));
    }
}
