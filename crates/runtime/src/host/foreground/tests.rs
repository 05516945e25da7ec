use std::sync::{
    Arc, Barrier,
    atomic::{AtomicBool, Ordering::SeqCst},
    mpsc,
};

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    sync::oneshot,
    time::{sleep, timeout},
};

use super::*;

fn start_executor(thread_count: usize) -> &'static ForegroundExecutor {
    ForegroundExecutor::start_threads(thread_count, Box::leak(Box::new(Gate::new(None)))).unwrap()
}

/// The timeout has its own driver, so it also ends the wait for a stalled executor.
fn wait_for_output<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let driver = builder.enable_time().build().unwrap();
    (driver.block_on(async { timeout(Duration::from_secs(50), future).await })).unwrap()
}

#[test]
fn blocked_task_delays_neither_its_children_nor_timers_nor_sockets() {
    let executor = start_executor(2);
    wait_for_output(executor.spawn_future(async move {
        for _ in 0..20 {
            let (sender, receiver) = mpsc::channel();
            let (mut reader, mut writer) = UnixStream::pair().unwrap();
            let _reader = executor.spawn_future(async move {
                sender.send(reader.read_u8().await.unwrap()).unwrap();
            });
            let _writer = executor.spawn_future(async move {
                sleep(Duration::from_millis(1)).await;
                writer.write_u8(7).await.unwrap();
            });
            assert_eq!(receiver.recv(), Ok(7));
        }
    }));
}

#[test]
fn long_polls_use_all_threads() {
    let (executor, barrier) = (start_executor(8), Arc::new(Barrier::new(8)));
    for _ in 0..10 {
        let tasks = std::iter::repeat_n(barrier.clone(), 8).map(|barrier| {
            executor.spawn_future(async move {
                barrier.wait();
            })
        });
        wait_for_output(join_all(tasks));
    }
}

#[test]
fn tasks_that_are_always_ready_starve_no_timer() {
    let (executor, is_expired) = (start_executor(1), Arc::new(AtomicBool::new(false)));
    let (first_sender, first_receiver) = tokio::sync::mpsc::unbounded_channel();
    let (second_sender, second_receiver) = tokio::sync::mpsc::unbounded_channel();
    first_sender.send(()).unwrap();
    let channels = [
        (first_sender, second_receiver),
        (second_sender, first_receiver),
    ];
    // These two wake each other, and never yield.
    let _relays = channels.map(|(sender, mut receiver)| {
        executor.spawn_future(async move {
            while receiver.recv().await.is_some() && sender.send(()).is_ok() {}
        })
    });
    wait_for_output(executor.spawn_future(async { sleep(Duration::from_millis(5)).await }));

    let flag = is_expired.clone();
    let budgeted_loop = executor.spawn_future(async move {
        while !flag.load(SeqCst) {
            tokio::task::consume_budget().await;
        }
    });
    let _timer = executor.spawn_future(async move {
        sleep(Duration::from_millis(5)).await;
        is_expired.store(true, SeqCst);
    });
    wait_for_output(budgeted_loop);
}

#[test]
fn yield_returns_after_the_tasks_of_ready_sockets() {
    let executor = start_executor(1);
    wait_for_output(executor.spawn_future(async move {
        let (mut reader, mut writer) = UnixStream::pair().unwrap();
        let (sender, receiver) = mpsc::channel();
        let _reader = executor.spawn_future(async move {
            sender.send(reader.read_u8().await.unwrap()).unwrap();
        });
        tokio::task::yield_now().await;
        writer.write_u8(7).await.unwrap();
        tokio::task::yield_now().await;
        assert_eq!(receiver.try_recv(), Ok(7));
    }));
}

#[test]
fn message_task_stays_ahead_of_long_tasks_after_long_polls_and_wakeups_during_them() {
    let (executor, (sender, receiver)) = (start_executor(1), mpsc::channel());
    wait_for_output(executor.spawn_future(async move {
        let long_tasks = Vec::from_iter((0..100).map(|_| {
            let sender = sender.clone();
            executor.spawn_future(async move {
                // This outweighs one poll of the message task, even a preempted one.
                thread::sleep(Duration::from_millis(2));
                sender.send(TaskClass::Long).unwrap();
            })
        }));
        let message_task = executor.spawn_short_future(async move {
            for _ in 0..10 {
                thread::sleep(Duration::from_micros(200));
                tokio::task::yield_now().await;
            }
            sender.send(TaskClass::Short).unwrap();
        });
        message_task.await;
        join_all(long_tasks).await;
    }));
    let index = receiver.iter().position(|class| class == TaskClass::Short);
    assert!(matches!(index, Some(..=10)), "{index:?}");
}

#[test]
fn no_wakeup_from_another_thread_is_lost() {
    for thread_count in [1, 4] {
        let executor = start_executor(thread_count);
        let spawn_tasks = || {
            let tasks = (0..5_000).map(|_| executor.spawn_future(tokio::task::yield_now()));
            wait_for_output(async {
                for task in tasks {
                    task.await;
                }
            });
        };
        thread::scope(|scope| drop([(); 3].map(|()| scope.spawn(spawn_tasks))));
    }
}

#[test]
fn pending_task_is_dropped_only_with_its_handle() {
    let executor = start_executor(1);
    let spawn_pending_task = || {
        let (sender, receiver) = oneshot::channel::<()>();
        let task = executor.spawn_future(async move {
            let _sender = sender;
            std::future::pending().await
        });
        (task, receiver)
    };
    let ((task, receiver), (detached_task, mut detached_receiver)) =
        (spawn_pending_task(), spawn_pending_task());
    detached_task.detach();
    wait_for_output(executor.spawn_future(async {}));
    drop(task);
    assert!(wait_for_output(receiver).is_err());
    assert_eq!(
        detached_receiver.try_recv(),
        Err(oneshot::error::TryRecvError::Empty)
    );
}

#[test]
fn watchdog_stays_armed_only_while_wakeups_are_frequent() {
    // The intervals between wakeups in µs, which repeat, and how many of 100 wakeups disarm the watchdog.
    for (intervals_us, expected_count) in [([200, 400], 0), ([100, 10_000], 100)] {
        let mut now = Instant::now();
        let mut history = IdleHistory::new(now);
        let decisions = intervals_us.into_iter().cycle().map(|interval_us| {
            now += Duration::from_micros(interval_us);
            history.record_idle_start(now)
        });
        let disarm_count: usize = decisions.skip(100).take(100).map(usize::from).sum();
        assert_eq!(disarm_count, expected_count, "{intervals_us:?}");
    }
}
