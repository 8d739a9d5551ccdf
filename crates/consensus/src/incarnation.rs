//! A replica's incarnations: it opens its disk, recovers, takes part until something fails, and begins again.

use epochal_events::{Event, emit};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::time::{Instant, sleep};
use tracing::{error, warn};

use crate::applier::Applier;
use crate::context::{Config, Context, Obstacle, Standing};
use crate::disk::Disk;
use crate::image::{Ballot, Image};
use crate::inbox::Inbox;
use crate::machine::StateMachine;
use crate::recovery::{Recovered, recover, vetting::vet};
use crate::remains::Remains;
use crate::replica::Replica;
use crate::wire::Survey;

const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// What is known of the log on the disk.
enum Trust {
    /// It may be that of a copy of the cluster.
    Unproven,
    /// It has been [vetted](vet), and this stands in for it until it has been overwritten, whether or not the peers go on taking part.
    SetAside(Box<Image>),
    /// A peer has vouched for it, or this process has written it.
    Proven,
}

pub async fn run<S: StateMachine>(
    context: Arc<Context>,
    mut inbox: Inbox<S>,
    mut applier: Applier<S>,
    cleared: impl Future<Output = bool>,
) {
    let mut trust = if inbox.abstain(None, cleared).await { Trust::Proven } else { Trust::Unproven };
    // Outlasts an incarnation, so that a replica whose disk is full does not keep its peers from recovering.
    let mut known = None;
    loop {
        let began = Instant::now();
        let pause = match live(&context, &mut inbox, &mut applier, &mut known, &mut trust).await {
            // It has lost its tenure, and the majority may depend on it. Two rivals for one seat still take turns slowly.
            Ok(()) => RESTART_PAUSE.saturating_sub(began.elapsed()),
            Err(error) => {
                context.publish(Standing::Failed(error.to_string()));
                RESTART_PAUSE
            }
        };
        inbox.abstain(known.as_ref(), sleep(pause)).await;
    }
}

/// One incarnation. It leaves the latest image that it had in `known`.
async fn live<S: StateMachine>(
    context: &Context,
    inbox: &mut Inbox<S>,
    applier: &mut Applier<S>,
    known: &mut Option<Image>,
    trust: &mut Trust,
) -> io::Result<()> {
    let replicas = context.config.peers.len();
    let me = context.config.me;
    if !matches!(replicas, 1 | 3) || me >= replicas {
        return Err(io::Error::other(format!("expected to be one of 1 or 3 replicas, not number {me} of {replicas}")));
    }

    let open = async {
        context.read_tenures().await?;
        match Disk::open(&context.host).await {
            // A lone replica's damaged files are the only copy there is.
            Err(error) if epochal_platform::is_damage(&error) && !context.is_alone() => {
                error!(%error, "the coordinator's files are damaged, and will be replaced by what the peers have");
                emit(Event::CoordinatorDamaged);
                context.host.count_damage();
                let root = context.host.dir();
                let mut image = context.host.blocking(move || Remains::read(&root)).await?.image;
                // Without a ballot it counts as a disk that has forgotten. Its log still shows that there is a cluster.
                image.ballot = Ballot::default();
                Ok((None, image))
            }
            opened => opened.map(|(disk, image)| (Some(disk), image)),
        }
    };
    let (disk, own) = inbox.abstain(known.as_ref(), open).await?;
    // Our own disk may lack the registration by which the place was taken back, and whatever else was committed without us.
    check_place::<S>(context, &own, Config { receipt: Vec::new(), ..context.config.clone() })?;
    // We may be unable to take part before that one has answered.
    context.name_partner(own.seating().0);
    // No recovery gets by with such a survey alone.
    let shown_while_vetted = |survey: &Survey| known.as_ref().or((survey.last == Survey::WHOLE.last).then_some(&own));
    if matches!(trust, Trust::Unproven)
        && own.last().index > 0
        && context.absent().is_none()
        && let Some(stand_in) = inbox.abstain_showing(shown_while_vetted, vet::<S>(context, &own)).await
    {
        *trust = Trust::SetAside(stand_in.into());
    }
    context.holders.send_modify(|holders| holders.recall(me, own.ballot.tenures.0));
    let is_proven = !matches!(trust, Trust::Unproven);
    let (own, set_aside) = match trust {
        Trust::SetAside(stand_in) => (known.insert(Image::clone(stand_in)), Some(own)),
        Trust::Unproven | Trust::Proven => (known.insert(own), None),
    };

    // What the disk had may be out of date, so it is only what we offer the peers until we have heard from them.
    let mut admission = context.is_admitted.subscribe();
    let (image, tenure) = loop {
        let is_admitted = *admission.borrow_and_update();
        let Recovered { image, tenure, peers_last } =
            inbox.abstain(Some(own), recover::<S>(context, own, is_proven, disk.is_none())).await;
        context.obstacle.send_replace(None);
        applier.check_within(&image)?;
        check_place::<S>(context, &image, Config { takes_back: context.takes_back(), ..context.config.clone() })?;
        if is_admitted || !awaits_admission::<S>(context, set_aside.as_ref().unwrap_or(own), &image, peers_last) {
            break (image, tenure);
        }
        // The peers commit the change between them, so both their disks have it. Had we helped, one of them could lose
        // its disk, and recover from our predecessor and the other without ever hearing of us.
        context.publish(Standing::Recovering);
        let vacant = image.seating().0.excluded().filter(|&seat| seat != me);
        context.obstacle.send_replace(vacant.map(Obstacle::NewBesideVacancy));
        // A peer with an empty disk waits until we hold our seat.
        let mut holders = context.holders.subscribe();
        let news = async {
            tokio::select! {
                biased;
                _ = admission.changed() => {}
                _ = holders.wait_for(|holders| holders.own != Some(tenure)) => {}
            }
        };
        inbox.abstain(Some(own), news).await;
    };
    emit(Event::LogReplaced {
        before: &set_aside.as_ref().unwrap_or(own).ends_of_terms(),
        after: &image.ends_of_terms(),
    });
    drop(set_aside);
    let disk = match disk {
        Some(disk) => disk,
        // Until now, the damaged files might have been the best that was left.
        None => inbox.abstain(Some(own), Disk::open_cleared(&context.host)).await?,
    };
    inbox.abstain(Some(own), disk.begin(image.clone())).await?;
    *trust = Trust::Proven;

    let (writes, writer) = disk.clone().writer();
    let replica = Replica::new(context, tenure, image, writes, applier)?;
    // It would soon be a second copy of all the state. The replica leaves its own when it ends.
    *known = None;
    // The next incarnation must not open the files while this one's writes are still under way.
    let take_part = async {
        let (outcome, image) = replica.run(inbox, &disk).await;
        context.publish(match &outcome {
            Ok(()) => {
                warn!("the coordinator's other members know of another process in this one's seat");
                Standing::Recovering
            }
            Err(error) => Standing::Failed(error.to_string()),
        });
        *known = Some(image);
        outcome
    };
    join(take_part, writer).await.0
}

/// Settings can be wrong or out of date, so the log has the last word on whether this replica is one of its own.
fn check_place<S: StateMachine>(context: &Context, image: &Image, config: Config) -> io::Result<()> {
    let objection = S::objection(&config, context.rpc.address(), &image.snapshot().state, image.commands());
    objection.map_or(Ok(()), |reason| Err(io::Error::other(reason)))
}

/// Whether this replica is new at its address, and its peers can record that without it.
fn awaits_admission<S: StateMachine>(context: &Context, own: &Image, adopted: &Image, peers_last: u64) -> bool {
    let Context { config, rpc, .. } = context;
    let is_new_at = |place, address: &str| {
        // Our own disk has only what we took part in, which was after the peers had recorded the change.
        let has_it = |image: &Image| S::is_held_at(place, address, &image.snapshot().state, image.commands());
        S::changes_hands(place, address, &adopted.snapshot().state, adopted.commands())
            && !(has_it(own) && has_it(adopted))
    };
    // Beside a vacant seat nothing is committed without us, so a change that our peer goes by was committed before.
    let has_one_peer_at = |index| adopted.seating_at(index).0.excluded().is_some_and(|seat| seat != config.me);
    let has_one_peer = has_one_peer_at(adopted.last().index);
    if has_one_peer && S::is_held_at(config.me, rpc.address(), &adopted.snapshot().state, adopted.commands()) {
        return false;
    }
    // Replicas that have moved together, with their disks, would wait for each other.
    let has_peers_in_place = || {
        let has_moved = |peer: usize| is_new_at(peer, rpc.resolve(&config.peers[peer]).address());
        !context.is_alone() && context.absent().is_none() && !context.others().any(has_moved)
    };
    // A peer without a vote records nothing. The entry that gives the vote back may be on our disk alone.
    let both_peers_vote = !has_one_peer && !has_one_peer_at(peers_last.min(adopted.last().index));
    is_new_at(config.me, rpc.address()) && (own.ballot.term == 0 || both_peers_vote && has_peers_in_place())
}
