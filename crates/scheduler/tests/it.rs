//! Endless work beside short work. No test here measures time: each would hang if what it tests were broken.

use std::time::{Duration, Instant};

use exact::{Code, Result};
use futures::FutureExt;
use futures::future::{join_all, select_all};
use scheduler::{Account, Canceller, OnTheSpot, Place, Priority, Queue, spawn};
use tokio::sync::{mpsc, oneshot};

const NEVER: Duration = Duration::from_secs(3600);

fn spin() -> Result<()> {
    loop {
        governor::checkpoint();
    }
}

#[tokio::test]
async fn a_job_that_is_abandoned_leaves_its_loop() {
    let (holding, mut held) = mpsc::channel(1);
    let job = spawn(Priority::Bulk, async move {
        holding.send(()).await.unwrap();
        spin()
    });
    held.recv().await;
    drop(job);
    assert_eq!(held.recv().await, None);
}

#[tokio::test]
async fn work_on_the_spot_is_rationed_lets_others_pass_and_can_be_stopped() {
    let claims = || async { Ok(std::iter::from_fn(OnTheSpot::claim).take(100).count()) };
    assert_eq!(spawn(Priority::Scan, claims()).await, Ok(0));

    let (account, (began, has_begun)) = (Account::current(), oneshot::channel());
    let endless = async { OnTheSpot::claim().unwrap().compute(|| began.send(()).map(|()| spin()).unwrap()) };
    let endless = account.clone().spawn(Priority::Interactive, endless);
    has_begun.await.unwrap();
    assert_eq!(spawn(Priority::Interactive, claims()).await, Ok(8));
    account.set_timeout(Duration::ZERO);
    assert_eq!(endless.await.unwrap_err().code, Code::CANCELED);
}

#[tokio::test]
async fn an_adopted_task_leaves_its_loop_although_its_parent_has_ended() {
    let (holding, mut held) = mpsc::channel(1);
    let endless = async move {
        holding.send(()).await.unwrap();
        spin()
    };
    let adopted = spawn(Priority::Bulk, async { Ok(scheduler::adopt(endless)) }).await.unwrap();
    held.recv().await;
    drop(adopted);
    assert_eq!(held.recv().await, None);
}

#[tokio::test]
async fn a_timeout_ends_a_statement_whether_it_computes_or_waits() {
    for work in [async { spin() }.boxed(), std::future::pending().boxed()] {
        let account = Account::current();
        account.set_timeout(Duration::from_millis(20));
        let outcome = spawn(Priority::Interactive, account.govern(work)).await;
        assert_eq!(outcome.unwrap_err().code, Code::CANCELED);
    }
}

#[tokio::test]
async fn a_timeout_or_a_cancel_ends_a_statement_that_computes_at_rest() {
    for timeout in [Some(Duration::from_millis(20)), None] {
        let (account, canceller) = (Account::current(), Canceller::default());
        account.rest(None, timeout);
        if timeout.is_none() {
            canceller.aim_at(&account);
            canceller.cancel();
        }
        let outcome = spawn(Priority::Interactive, account.govern(async { spin() })).await;
        assert_eq!(outcome.unwrap_err().code, Code::CANCELED);
    }
}

#[tokio::test]
async fn a_timeout_ends_a_statement_at_rest_for_which_others_compute() {
    let account = Account::current();
    account.rest(None, Some(Duration::ZERO));
    let waiting = async { Account::current().await_others(std::future::pending::<Result<()>>()).await };
    assert_eq!(spawn(Priority::Interactive, account.govern(waiting)).await.unwrap_err().code, Code::CANCELED);
}

#[tokio::test]
async fn a_bound_ends_a_part_whether_it_computes_or_waits() {
    for work in [async { spin() }.boxed(), std::future::pending().boxed()] {
        let bounded = async { Account::current().within(Duration::from_millis(20), work).await };
        let outcome = spawn(Priority::Interactive, Account::current().govern(bounded)).await;
        assert_eq!(outcome.unwrap_err().code, Code::CANCELED);
    }
}

#[tokio::test]
async fn a_statement_either_commits_or_is_stopped() {
    let reason = exact::Error::new(Code::CANCELED, "stop");
    let stopped = Account::current();
    stopped.stop(reason.clone());
    assert_eq!(stopped.begin_commit(), Err(reason.clone()));

    let committing = Account::current();
    committing.begin_commit().unwrap();
    committing.stop(reason);
    assert_eq!(committing.spawn(Priority::Interactive, async { Ok(7) }).await, Ok(7));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_statement_that_outlasts_its_priority_is_demoted() {
    // SAFETY: the call takes no pointers.
    let niceness = || unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    let usual = spawn(Priority::Interactive, async move { Ok(niceness()) }).await.unwrap();
    assert!(usual >= (niceness() + 1).min(19));
    let long = async move {
        while niceness() == usual && usual < 19 {}
        spawn(Priority::Interactive, async move { Ok(niceness()) }).await
    };
    assert!(spawn(Priority::Interactive, long).await.unwrap() >= (usual + 1).min(19));
    assert_eq!(spawn(Priority::Interactive, async move { Ok(niceness()) }).await, Ok(usual));
}

#[tokio::test]
async fn a_panic_is_an_error() {
    assert_eq!(spawn::<()>(Priority::Bulk, async { panic!("broken") }).await.unwrap_err().code, Code::INTERNAL);
}

#[tokio::test]
async fn a_full_queue_refuses_with_class_53() {
    let queue = Queue::new("tests", 1, 1, NEVER);
    let running = queue.permit().await.unwrap();
    let mut waiting = queue.permit().boxed();
    assert!((&mut waiting).now_or_never().is_none());
    assert!(queue.permit().await.is_err_and(|error| error.code == Code::OVERLOADED));
    drop(running);
    assert!(waiting.await.is_ok());
}

#[tokio::test]
async fn jobs_that_wait_for_each_other_share_their_statements_permit() {
    let queue = Queue::new("tests", 1, 10, NEVER);
    let sweep = Account::current();
    let later_point = sweep.govern(queue.statement_permit()).await.unwrap();
    let mut other = queue.statement_permit().boxed();
    assert!((&mut other).now_or_never().is_none());
    let first_point = sweep.govern(queue.statement_permit()).await.unwrap();
    drop(later_point);
    assert!((&mut other).now_or_never().is_none());
    drop(first_point);
    assert!(other.await.is_ok());
}

#[tokio::test]
async fn a_stop_during_a_commit_takes_effect_if_the_statement_goes_on() {
    let reason = exact::Error::new(Code::CANCELED, "stop");
    let account = Account::current();
    account.begin_commit().unwrap();
    account.stop(reason.clone());
    account.abandon_commit();
    assert_eq!(account.begin_commit(), Err(reason));
}

#[tokio::test]
async fn statements_take_turns() {
    let queue = Queue::new("tests", 1, 10, NEVER);
    let running = queue.permit().await.unwrap();
    let order = std::sync::Mutex::new(String::new());
    let accounts = [Account::current(), Account::current()];
    let job = |statement: usize| {
        let (queue, order) = (&queue, &order);
        accounts[statement]
            .govern(async move { queue.permit().await.map(|_| order.lock().unwrap().push_str(&statement.to_string())) })
    };
    let mut jobs = join_all([0, 0, 0, 1, 1].map(job));
    assert!((&mut jobs).now_or_never().is_none());
    drop(running);
    jobs.await;
    assert_eq!(*order.lock().unwrap(), "01010");
}

#[tokio::test]
async fn one_small_write_at_a_time_passes_a_capture() {
    let queue = Queue::ranking("tests", 1, 10, NEVER, Account::rank_in_bulk);
    let hog = Account::current();
    let _running = hog.govern(queue.permit()).await.unwrap();
    assert!(queue.permit().now_or_never().is_none());
    let _endless = hog.clone().spawn(Priority::Bulk, async { spin() });
    let passing = queue.permit().await.unwrap();
    assert!(queue.permit().now_or_never().is_none());
    drop(passing);
    assert!(hog.govern(queue.permit()).now_or_never().is_none());
}

#[tokio::test]
async fn bulk_work_begins_as_upkeep() {
    let niceness = || {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse::<i32>().unwrap()
    };
    let of_a_scan = spawn(Priority::Scan, async move { Ok(niceness()) }).await;
    let at_first = spawn(Priority::Bulk, async move {
        let at_first = niceness();
        while niceness() < 19 {}
        Ok(at_first)
    });
    assert_eq!(at_first.await, of_a_scan.map(|niceness| (niceness + 5).min(19)));
}

#[tokio::test]
async fn an_endless_job_keeps_out_only_its_own_statement() {
    let queue = Queue::new("tests", 1, 10, Duration::from_millis(20));
    let hog = Account::current();
    let (started, has_started) = oneshot::channel();
    let endless = hog.clone().spawn(Priority::Bulk, {
        let queue = queue.clone();
        async move {
            let _permit = queue.permit().await?;
            started.send(()).unwrap();
            spin()
        }
    });
    has_started.await.unwrap();
    let second = hog.govern(queue.permit()).map(|_| "the same statement").boxed();
    let other = queue.permit().map(|_| "another").boxed();
    assert_eq!(select_all([second, other]).await.0, "another");
    drop(endless);
}

#[tokio::test]
async fn starved_jobs_that_have_passed_leave_their_places_to_newcomers() {
    let queue = Queue::ranking("tests", 1, 10, Duration::from_millis(20), Account::rank_in_bulk);
    let mut starved = vec![];
    for _ in 0..5 {
        let account = Account::current();
        starved.push(account.govern(queue.permit()).await.unwrap());
        account.line_up(Place { due: Instant::now(), price: Duration::ZERO, is_light: false, is_long: true });
    }
}

#[tokio::test]
async fn permits_go_to_what_is_due_first_and_only_a_few_pass() {
    let (queue, now) = (Queue::ranking("tests", 1, 10, NEVER, Account::rank_among_scans), Instant::now());
    let permit = |due_s| {
        let account = Account::current();
        let due = now + Duration::from_secs(due_s);
        account.line_up(Place { due, price: Duration::ZERO, is_light: false, is_long: false });
        account.govern(queue.permit()).boxed()
    };
    let passing = [50, 40, 30].map(|due_s| permit(due_s).now_or_never().expect("it is the most urgent"));
    let mut waiting = [60, 20, 10].map(permit);
    assert!(waiting.iter_mut().all(|permit| permit.now_or_never().is_none()));
    drop(passing);
    assert_eq!(select_all(waiting).await.1, 2);
}

#[tokio::test]
async fn a_job_that_waits_for_a_store_keeps_out_only_its_own_statement() {
    let (queue, backup) = (Queue::new("tests", 1, 10, NEVER), Account::current());
    let _permit = backup.govern(queue.permit()).await.unwrap();
    let _put = backup.clone().spawn::<()>(Priority::Bulk, scheduler::await_store(std::future::pending()));
    let second = backup.govern(queue.permit()).map(|_| "the same statement").boxed();
    let other = queue.permit().map(|_| "another").boxed();
    assert_eq!(select_all([second, other]).await.0, "another");
}

#[tokio::test]
async fn a_store_that_stalls_lets_in_only_as_many_more_jobs_as_may_run() {
    let (queue, mut stalled) = (Queue::new("tests", 1, 10, NEVER), vec![]);
    for load in [(); 2].map(|()| Account::current()) {
        let permit = load.govern(queue.permit()).await.unwrap();
        stalled.push((permit, load.spawn::<()>(Priority::Bulk, scheduler::await_store(std::future::pending()))));
    }
    assert!(tokio::time::timeout(Duration::from_millis(1500), queue.permit()).await.is_err());
}
