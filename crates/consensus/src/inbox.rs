//! The one queue through which proposals and peers' requests reach the replica, whatever it is doing.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use epochal_compat::Since;
use futures::future::join;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::context::{Context, Standing};
use crate::image::Image;
use crate::machine::{ProposeError, StateMachine};
use crate::tenure::Holders;
use crate::tuning::KNOCK_TIMEOUT;
use crate::wire::{Collect, Envelope, Fence, Knock, Report, Survey};

pub type Proposer<S> = oneshot::Sender<Result<<S as StateMachine>::Output, ProposeError>>;

pub enum Event<S: StateMachine> {
    Propose { command: Bytes, term: Option<u64>, reply: Proposer<S> },
    Deliver(Envelope),
    Fence(Fence, oneshot::Sender<()>),
    Survey(Survey, oneshot::Sender<Report>),
}

pub struct Inbox<S: StateMachine> {
    pub events: mpsc::UnboundedReceiver<Event<S>>,
}

impl<S: StateMachine> Inbox<S> {
    /// Routes the peers' requests into a new inbox.
    pub fn serve(context: &Arc<Context>) -> (mpsc::UnboundedSender<Event<S>>, Self) {
        let rpc = &context.rpc;
        let (sender, events) = mpsc::unbounded_channel();
        let [envelopes, fences, surveys] = [sender.clone(), sender.clone(), sender.clone()];
        rpc.serve(move |envelope: Envelope| {
            let _ = envelopes.send(Event::Deliver(envelope));
            async {}
        });
        rpc.serve_with(context, async |context, collect| context.courier.hand_out(collect).await);
        for peer in context.others() {
            let (collector, sender) = (context.clone(), sender.clone());
            let deliver = move |envelope| drop(sender.send(Event::Deliver(envelope)));
            context.host.spawn(async move { match collector.collect_from(peer, deliver).await {} }).detach();
        }
        rpc.serve_with(context, move |context, fence: Fence| {
            let (reply, done) = oneshot::channel();
            // A replica on a new machine takes part only once both peers have stopped talking to the old one.
            if context.is_other(fence.from)
                && **context.rpc.resolve(&context.config.peers[fence.from]).address() == *fence.address
            {
                context.holders.send_modify(|holders| holders.grant(context.config.me, fence.tenures.0));
                let _ = fences.send(Event::Fence(fence, reply));
            }
            async move {
                done.await.ok()?;
                context.synced_holders().await;
                Some(())
            }
        });
        rpc.serve_with(context, move |context, survey: Survey| {
            let (reply, report) = oneshot::channel();
            // No recovery ends on such an answer, and a knock has no time for a sync.
            let is_brief = survey.last == Survey::BRIEF.last;
            let _ = surveys.send(Event::Survey(survey, reply));
            async move {
                let report = report.await.ok()?;
                let holders = if is_brief { context.holders() } else { context.synced_holders().await };
                Some(with_holders(&context, holders, report))
            }
        });
        rpc.serve_with(context, async |context, Knock { from }| {
            let (rpc, seat) = (&context.rpc, context.rpc.resolve(context.config.peers.get(from)?));
            // The standing connection may lead to the very process that asks, while the address has passed to its successor.
            let standing = timeout(KNOCK_TIMEOUT, rpc.call(&context.config.peers[from], &Survey::BRIEF));
            let answers = join(standing, timeout(KNOCK_TIMEOUT, rpc.call_once(&seat, &Survey::BRIEF))).await;
            Some(<[_; 2]>::from(answers).iter().any(|it| matches!(it, Ok(Ok(Some(report))) if report.takes_part.0)))
        });
        // An empty disk learns its cluster from the log. Tickets and the fence's address keep other clusters out of that.
        rpc.serve_before_joining::<Envelope>();
        rpc.serve_before_joining::<Collect>();
        rpc.serve_before_joining::<Fence>();
        rpc.serve_before_joining::<Knock>();
        rpc.serve_before_joining::<Survey>();
        (sender, Self { events })
    }

    /// Runs `work` while staying out of Raft. Peers that recover are still answered, from `image` if there is one:
    /// otherwise three replicas that start together would wait for each other for ever.
    pub async fn abstain<T>(&mut self, image: Option<&Image>, work: impl Future<Output = T>) -> T {
        self.abstain_showing(|_| image, work).await
    }

    /// The same, but each survey is answered from the image that is chosen for it, if any is.
    pub async fn abstain_showing<'a, T>(
        &mut self,
        image_for: impl Fn(&Survey) -> Option<&'a Image>,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        loop {
            let event = tokio::select! {
                biased;
                output = &mut work => return output,
                Some(event) = self.events.recv() => event,
            };
            match event {
                Event::Propose { reply, .. } => drop(reply.send(Err(ProposeError::NotLeader))),
                // There is nothing to forget: tickets and acknowledgements last for one incarnation, and none is under
                // way.
                Event::Fence(_, reply) => drop(reply.send(())),
                Event::Survey(survey, reply) => {
                    if let Some(image) = image_for(&survey) {
                        let _ = reply.send(survey.answer(image));
                    }
                }
                Event::Deliver(_) => {}
            }
        }
    }
}

fn with_holders(context: &Context, holders: Holders, report: Report) -> Report {
    if !context.has_tenures() {
        return report;
    }
    let takes_part = !matches!(*context.standing.borrow(), Standing::Recovering | Standing::Failed(_));
    let (takes_back, lost_peer) = (Since(context.takes_back()), Since(context.lost_peer()));
    let excluded = context.seating.borrow().excluded().filter(|_| takes_part && context.has_version_10());
    let report = Report { awaits_courier: Since(excluded), ..report };
    Report { holders: Since(Some(holders)), takes_part: Since(takes_part), takes_back, lost_peer, ..report }
}
