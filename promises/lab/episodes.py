"""Stories made of faults. Each begins on a whole cluster, and says what the service owes in it."""

import signal
import time
from contextlib import ExitStack

from ..record import AIMED_FROM_SEED, ANSWERING, PROMPT, SAFE, SCALE_FROM_SEED
from ..session import VOTERS
from . import (
    catalogs,
    delegates,
    faults,
    gates,
    identities,
    instants,
    machines,
    members,
    own_etcd,
    relays,
    strain,
    zones,
)
from .faults import AILMENTS, OUTAGES

HALTS = [faults.kill, faults.pause, faults.power_loss]
PASSING = [*HALTS, faults.isolation]


def hold(rng):
    """Mostly a few seconds, and at times longer than a statement's timeout."""
    time.sleep(rng.uniform(11, 14) if rng.random() < 0.15 else rng.uniform(1, 6))


def _strike(stage, rng, chosen):
    victims = stage.aim(len(chosen), rng)
    stage.phase(PROMPT if all(fault in OUTAGES for fault in chosen) else ANSWERING, victims)
    with ExitStack() as stack:
        for fault, victim in zip(chosen, victims):
            stack.enter_context(stage.inflict(fault, victim, rng))
        if any(fault in OUTAGES for fault in chosen):
            stage.expect_bad_health(rng.choice(stage.cluster.others(*victims)))
        hold(rng)


def one_fault(stage, rng):
    _strike(stage, rng, [rng.choice(OUTAGES + AILMENTS)])


def two_faults(stage, rng):
    _strike(stage, rng, rng.choices(OUTAGES + AILMENTS, k=2))


def two_down(stage, rng):
    _strike(stage, rng, rng.choices(OUTAGES, k=2))


def two_damaged_disks(stage, rng):
    _strike(stage, rng, rng.choices([faults.flipped_bits, faults.cut_off_files], k=2))


def change_interrupted(stage, rng):
    """The coordinator of a transaction or a refresh is lost at some step of it, and another node."""
    first = stage.await_coordinator(rng.choice(["transaction", "transaction", "refresh"]))
    victims = first + rng.sample(stage.cluster.others(*first), 2 - len(first))
    stage.phase(PROMPT, victims)
    time.sleep(rng.uniform(0, 0.1))
    with ExitStack() as stack:
        for victim in victims:
            stack.enter_context(stage.inflict(rng.choice(OUTAGES), victim, rng))
        hold(rng)


def loss_during_repair(stage, rng):
    """A second copy of a shard goes while the first is being made again."""
    first, second, _ = stage.cluster.holders_of_one_shard(rng)
    stage.phase(PROMPT, [first, second])
    with stage.inflict(faults.empty_disk, first, rng):
        hold(rng)
    time.sleep(rng.uniform(0, 1.5))
    with stage.inflict(rng.choice([faults.empty_disk, faults.old_disk]), second, rng):
        hold(rng)


def two_for_good_then_two_more(stage, rng):
    """If the health view's 0 is true, the nodes that are left can stand two more losses."""
    gone = stage.aim(2, rng)
    stage.phase(PROMPT, gone)
    with ExitStack() as stack:
        for node in gone:
            stack.enter_context(stage.inflict(faults.empty_disk, node, rng))
        left = stage.cluster.others(*gone)
        if stage.await_whole(left) and len(left) >= 5:
            more = rng.sample(left, 2)
            stage.phase(PROMPT, gone + more)
            for node in more:
                stack.enter_context(stage.inflict(faults.empty_disk, node, rng))
            hold(rng)


def one_of_two_returns(stage, rng):
    """That has to be enough for writes, even on five nodes."""
    away, returning = rng.sample(stage.cluster.voters(), 2)
    stage.phase(PROMPT, [away, returning])
    with stage.inflict(rng.choice(OUTAGES), away, rng):
        with stage.inflict(rng.choice(OUTAGES), returning, rng):
            hold(rng)
        stage.expect_commit("with only one node down")


def loss_while_a_node_retires(stage, rng):
    """Its shards and its vote are on their way to others. Then it joins again, as a new node."""
    losses = 2 if len(stage.cluster.nodes) > 5 else 1
    victims = stage.aim(1 + losses, rng)
    retiring, *lost = rng.sample(victims, len(victims))
    stage.phase(PROMPT, victims)
    stage.note("retirement", [retiring])
    stage.cluster.retire(retiring)
    time.sleep(rng.uniform(0, 1))
    with ExitStack() as stack:
        for node in lost:
            stack.enter_context(stage.inflict(rng.choice(OUTAGES), node, rng))
        hold(rng)
    stage.await_exit(retiring, "retire")
    retiring.disk.replace_with_empty()
    retiring.disk.back_up()
    retiring.start()


def two_asked_to_stop(stage, rng):
    """They let their statements finish first, and send their other clients away."""
    victims = stage.aim(2, rng)
    stage.phase(PROMPT, victims)
    for node in victims:
        stage.note("stop", [node])
        node.terminate()
    for node in victims:
        stage.await_exit(node, "stop")
    hold(rng)
    for node in victims:
        node.start()


def split(stage, rng):
    """The network falls into two sides, at times with the leader on the smaller."""
    cluster = stage.cluster
    side = stage.aim(3, rng)
    rest = cluster.others(*side)
    stage.phase(SAFE, side)
    stage.note("split", side)
    with cluster.network.cut(side, rest), cluster.network.cut(rest, side):
        hold(rng)


def cell_cut_off(stage, rng):
    """A cell has all the copies of its shards, so no answer that needs them may come from others."""
    cluster = stage.cluster
    side = rng.choice(cluster.cells())
    rest = cluster.others(*side)
    stage.phase(SAFE, [])
    stage.note("split", side)
    with cluster.network.cut(side, rest), cluster.network.cut(rest, side):
        hold(rng)


def cell_down(stage, rng):
    """For long enough, at times, that its nodes are given up and the cells are shaped anew."""
    victims = rng.choice(stage.cluster.cells())
    stage.phase(SAFE, victims)
    with ExitStack() as stack:
        for victim in victims:
            stack.enter_context(stage.inflict(rng.choice(PASSING), victim, rng))
        time.sleep(rng.choice([5, 35]))


def two_down_in_every_cell(stage, rng):
    _down(stage, rng, [node for cell in stage.cluster.cells() for node in rng.sample(cell, 2)])


def bad_network(stage, rng):
    nodes, network = stage.cluster.nodes, stage.cluster.network
    stage.phase(SAFE, [])
    stage.note("delay and loss everywhere", nodes)
    with network.delay(nodes, nodes), network.lose(nodes, nodes, rng.choice([2, 10])):
        hold(rng)


def many_down(stage, rng):
    _down(stage, rng, stage.aim(rng.randrange(3, 6), rng))


def _down(stage, rng, victims):
    stage.phase(SAFE, victims)
    with ExitStack() as stack:
        for victim in victims:
            stack.enter_context(stage.inflict(rng.choice(PASSING), victim, rng))
        hold(rng)


def blackout(stage, rng):
    stage.phase(SAFE, stage.cluster.nodes)
    stage.note("blackout", stage.cluster.nodes)
    with faults.blackout(stage.cluster, rng):
        pass


def blackout_that_ruins_two_disks(stage, rng):
    """Nothing gets the time to repair, so a commit has to have been on three disks already."""
    stage.phase(SAFE, stage.cluster.nodes)
    stage.await_commit()
    stage.note("blackout", stage.cluster.nodes)
    with faults.blackout(stage.cluster, rng):
        missing = stage.ruin_disks(stage.cluster.most_precious_pair(rng), rng)
    stage.recover_if_asked(missing)


def forgetful_voter(stage, rng):
    """Two voters lag while three commit. One of the three forgets, and meets only the laggards.

    These three are a majority that knows nothing of the last commits. Only one disk is lost, so
    the service has to wait for the other two voters, and then lack nothing.
    """
    _forget(stage, rng, spares_lag=False, absence_s=rng.choice([12, 35]))


def forgetful_voter_without_spares(stage, rng):
    """The same, but no other node is there to take a laggard's vote, or to see the commits."""
    _forget(stage, rng, spares_lag=True, absence_s=12)


def forgetful_voter_and_a_long_absence(stage, rng):
    """The same again, and the two voters that remember stay away for longer."""
    _forget(stage, rng, spares_lag=True, absence_s=45)


def blank_voter_without_spares(stage, rng):
    """No other node is there either, and the voter returns with no disk at all."""
    _forget(stage, rng, spares_lag=True, absence_s=rng.choice([12, 45]), old=False)


def _forget(stage, rng, spares_lag, absence_s, old=True):
    """An old disk is the harder case, as it looks just like a current one."""
    voters = stage.cluster.voters()
    if len(voters) < 5:
        return stage.breach(f"the cluster calls itself whole with {len(voters)} voters")
    forgetful, *witnesses = rng.sample(voters[:3], 3)
    laggards = stage.cluster.others(*voters[:3]) if spares_lag else voters[3:]
    forgetful.disk.back_up()
    stage.phase(SAFE, stage.cluster.nodes)
    with ExitStack() as absent:
        with ExitStack() as lagging:
            for node in laggards:
                lagging.enter_context(stage.inflict(rng.choice(PASSING), node, rng))
            stage.await_commit()
            for node in witnesses:
                absent.enter_context(stage.inflict(faults.kill, node, rng))
            forgetful.kill()
            old = old and (spares_lag or rng.random() < 0.5)
            stage.swap_disk(forgetful, old)
        forgetful.start()
        time.sleep(absence_s)
    stage.recover_if_asked([] if old else [forgetful])


def two_of_four_forget(stage, rng):
    """Four voters commit. Two of them forget, and with the laggard they are a majority."""
    _forget_among_four(stage, rng, forgetting=2, absence_s=12)


def one_of_four_forgets_and_two_stay_away(stage, rng):
    """They stay until they are given up, and then only one voter remembers."""
    _forget_among_four(stage, rng, forgetting=1, absence_s=45)


def _forget_among_four(stage, rng, forgetting, absence_s):
    four = rng.sample(stage.cluster.voters()[:4], 4)
    forgetful, returning, witnesses = four[:forgetting], four[:2], four[2:]
    for node in forgetful:
        node.disk.back_up()
    stage.phase(SAFE, stage.cluster.nodes)
    with ExitStack() as absent:
        with ExitStack() as lagging:
            for node in stage.cluster.others(*four):
                lagging.enter_context(stage.inflict(rng.choice(PASSING), node, rng))
            stage.await_commit()
            for node in witnesses:
                absent.enter_context(stage.inflict(faults.kill, node, rng))
            for node in returning:
                node.kill()
            for node in forgetful:
                stage.swap_disk(node, old=True)
        for node in returning:
            node.start()
        time.sleep(absence_s)


def shown_by_three_voters(stage, rng):
    """The fourth voter is lost in the middle of commits, which so reach only three logs.

    Readers look. Then one of the three forgets, and the other two stay away until they are given
    up. Those writes may be gone, for nobody acknowledged them, but only if nobody was shown them.
    """
    _show_and_forget(stage, rng, restart=False)


def shown_by_three_voters_after_a_restart(stage, rng):
    """The same, but one of the three first restarts, and so knows only what the catalog says."""
    _show_and_forget(stage, rng, restart=True)


def _show_and_forget(stage, rng, restart):
    voters = stage.cluster.voters()
    if len(voters) < 5:
        return stage.breach(f"the cluster calls itself whole with {len(voters)} voters")
    three = rng.sample(voters[:3], 3)
    forgetful, *witnesses = three
    with ExitStack() as absent:
        with ExitStack() as lagging:
            with stage.rush(three) as begin:
                forgetful.disk.back_up()
                _lose_in_slow_commits(stage, rng, begin, stage.cluster.others(*three), lagging)
                for _ in range(3):
                    time.sleep(2)
                    stage.look_at_rush(three)
                if restart:
                    restarted = rng.choice(three)
                    with stage.inflict(faults.kill, restarted, rng):
                        pass
                    # The three cannot prove anything now, and the others are not gone for good.
                    stage.expect_refusal(restarted, "after its restart without two voters")
                    stage.look_at_rush(three)
                for node in witnesses:
                    absent.enter_context(stage.inflict(faults.kill, node, rng))
                forgetful.kill()
            stage.swap_disk(forgetful, old=True)
        forgetful.start()
        time.sleep(45)


def forgotten_under_living_writers(stage, rng):
    """The three forget at once, and the writers live to finish commits that the catalog has lost."""
    voters = stage.cluster.voters()
    forgetful, *witnesses = rng.sample(voters[:3], 3)
    writers = stage.cluster.others(*voters[:3])
    with stage.rush(writers, timeout_s=20) as begin, ExitStack() as absent:
        forgetful.disk.back_up()
        with ExitStack() as lagging:
            _lose_in_slow_commits(stage, rng, begin, voters[3:], lagging, [faults.pause])
            time.sleep(0.7)
            for node in witnesses:
                absent.enter_context(stage.inflict(faults.kill, node, rng))
            forgetful.kill()
            stage.swap_disk(forgetful, old=True)
            for node in voters[3:]:
                node.signal_voter(signal.SIGKILL)
        forgetful.start()
        time.sleep(60)


def _lose_in_slow_commits(stage, rng, begin, victims, stack, losses=HALTS):
    """A slow network draws out each step of a commit. The victims all stop at the same instant."""
    nodes = stage.cluster.nodes
    stage.phase(SAFE, nodes)
    stage.note("delay everywhere", nodes)
    with stage.cluster.network.delay(nodes, nodes):
        begin()
        time.sleep(rng.uniform(4, 8))
        for node in victims:
            node.signal(signal.SIGSTOP)
    for node in victims:
        stack.enter_context(stage.inflict(rng.choice(losses), node, rng))


def two_voters_lost_in_commits(stage, rng):
    """Those writes may stay in doubt, but what they write to has to be read as promptly as ever."""
    _read_after_losses(stage, rng, None)


def two_voters_lost_in_commits_then_a_restart(stage, rng):
    """A third node goes and returns, and has to answer though it remembers no earlier version."""

    def restart(rest):
        has_a_successor = sum(node.votes() for node in rest) >= VOTERS - 1
        with stage.inflict(rng.choice([faults.kill, faults.power_loss]), rng.choice(rest), rng):
            time.sleep(1)
        stage.recover_if_asked([] if has_a_successor else stage.cluster.others(*rest))

    _read_after_losses(stage, rng, restart)


def two_voters_lost_in_commits_then_a_blackout(stage, rng):
    """All others go and return, so that nobody remembers."""

    def restart(rest):
        have_successors = sum(node.votes() for node in rest) >= VOTERS
        with ExitStack() as stack:
            for node in rest:
                stack.enter_context(stage.inflict(faults.power_loss, node, rng))
        stage.recover_if_asked([] if have_successors else stage.cluster.others(*rest))

    _read_after_losses(stage, rng, restart)


def _read_after_losses(stage, rng, then):
    lost = rng.sample(stage.cluster.voters(), 2)
    rest = stage.cluster.others(*lost)
    with ExitStack() as stack, stage.rush(rng.sample(stage.cluster.nodes, 5)) as begin:
        _lose_in_slow_commits(stage, rng, begin, lost, stack)
        stage.phase(PROMPT, lost)
        for _ in range(4):
            stage.look_at_rush(rest)
            time.sleep(1)
        if then:
            stage.phase(SAFE, stage.cluster.nodes)
            then(rest)
            if stage.await_catalog(rest):
                stage.phase(ANSWERING, lost)
                stage.look_at_rush(rest)
                stage.phase(PROMPT, lost)
                stage.look_at_rush(rest)
                hold(rng)
        stack.close()


def quorum_lost_beside_a_learner(stage, rng):
    """Three voters restart while a fourth is being replaced, and its successor cannot vote yet."""
    leader, second, third, *_, replaced = stage.cluster.voters()
    stage.phase(SAFE, stage.cluster.nodes)
    with stage.inflict(faults.kill, replaced, rng), ExitStack() as stack:
        stage.await_learner(stage.cluster.others(leader, second, third, replaced))
        for node in (leader, second, third):
            stack.enter_context(stage.inflict(faults.kill, node, rng))
        hold(rng)


def ruin(stage, rng):
    """Three or four disks are lost at once. Data may be gone for good, so this comes last."""
    victims = stage.aim(rng.randrange(3, 5), rng)
    stage.phase(SAFE, stage.cluster.nodes)
    for node in victims:
        node.kill()
    for node in victims:
        stage.swap_disk(node, old=rng.random() < 0.5)
        node.start()
    time.sleep(15)


# A run deals from this deck, shuffled, and shuffles again when it is through.
DECK = [
    *[one_fault] * 5,
    *[two_faults] * 12,
    *[two_down] * 5,
    *[loss_during_repair] * 2,
    *[blackout_that_ruins_two_disks] * 2,
    two_for_good_then_two_more,
    loss_while_a_node_retires,
    two_asked_to_stop,
    split,
    bad_network,
    many_down,
    blackout,
    forgetful_voter,
    forgetful_voter_without_spares,
    forgetful_voter_and_a_long_absence,
    blank_voter_without_spares,
    two_of_four_forget,
    one_of_four_forgets_and_two_stay_away,
    two_damaged_disks,
    quorum_lost_beside_a_learner,
]
# These are added where there are several cells.
CELLS_DECK = [cell_cut_off, cell_down, two_down_in_every_cell]
# A card more changes every shuffle. Lower seeds go without these, so that they meet the same faults.
LATER_DECK_FROM_SEED = 400
LATER_DECK = [
    one_of_two_returns,
    forgotten_under_living_writers,
    shown_by_three_voters,
    shown_by_three_voters_after_a_restart,
    two_voters_lost_in_commits,
    two_voters_lost_in_commits_then_a_restart,
    two_voters_lost_in_commits_then_a_blackout,
]
STRAIN_DECK_FROM_SEED = 800
STRAIN_DECK = [
    *[change_interrupted] * 3,
    strain.hostile_statements,
    strain.rot,
    strain.every_disk_filled_once,
    strain.every_disk_full,
    strain.limping,
]
MISHAP_DECK_FROM_SEED = 10_000
MISHAP_DECK = [*members.DECK, *machines.DECK, *catalogs.DECK]
IDENTITY_DECK_FROM_SEED = 20_000
IDENTITY_DECK = [*identities.DECK, relays.exchange_interrupted]
INSTANT_DECK_FROM_SEED = 30_000
GATE_DECK_FROM_SEED = 2_000_000
# A cluster on its operator's own etcd has no voters, so it has a deck of its own.
OWN_ETCD_DECK = [
    *own_etcd.DECK,
    identities.all_under_other_names,
    two_faults,
    two_down,
    blackout_that_ruins_two_disks,
]
DECKS = [DECK, CELLS_DECK, LATER_DECK, STRAIN_DECK, MISHAP_DECK, IDENTITY_DECK, OWN_ETCD_DECK]
DECKS += [relays.DECK, instants.DECK, identities.BY_NAME_DECK, delegates.DECK, delegates.GROUPS_DECK, zones.DECK]
DECKS += [delegates.LATER_DECK, zones.LATER_DECK, gates.DECK]
BY_NAME = {episode.__name__: episode for deck in DECKS for episode in deck}


def deck_for(seed, cells, size):
    later = LATER_DECK * (seed >= LATER_DECK_FROM_SEED)
    strains = STRAIN_DECK * (seed >= STRAIN_DECK_FROM_SEED)
    mishaps = MISHAP_DECK * (seed >= MISHAP_DECK_FROM_SEED)
    latest = (IDENTITY_DECK + relays.DECK * (cells > 1)) * (seed >= IDENTITY_DECK_FROM_SEED)
    latest += instants.DECK * (seed >= INSTANT_DECK_FROM_SEED)
    if seed >= SCALE_FROM_SEED:
        latest += delegates.DECK + delegates.GROUPS_DECK * (cells > 1) + delegates.LATER_DECK * (seed >= AIMED_FROM_SEED)
        latest += (zones.DECK + zones.LATER_DECK * (seed >= AIMED_FROM_SEED)) * (size >= zones.NODES_MIN)
    latest += gates.DECK * (seed >= GATE_DECK_FROM_SEED)
    return DECK + CELLS_DECK * (cells > 1) + later + strains + mishaps + latest
