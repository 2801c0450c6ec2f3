//! A boxed function behaves as the `async fn` that it was written as.

use std::sync::Arc;

use futures::FutureExt;

struct Borrowed<'a>(&'a str);

struct Counter(usize);

#[roost_types::boxed]
impl Counter {
    pub async fn add(&mut self, first: Borrowed<'_>, second: &str) -> Result<usize, String> {
        self.0 += first.0.len() + second.parse::<usize>().map_err(|it| it.to_string())?;
        Ok(self.0)
    }
}

#[roost_types::boxed]
async fn hold(_guard: Arc<()>, pair: (u8, Arc<()>)) -> u8 {
    pair.0
}

#[test]
fn a_boxed_method_borrows_its_arguments_and_runs_only_when_it_is_polled() {
    let mut counter = Counter(1);
    drop(counter.add(Borrowed("never"), "100"));
    assert_eq!(counter.add(Borrowed("ab"), "3").now_or_never(), Some(Ok(6)));
    assert!(matches!(counter.add(Borrowed(""), "x").now_or_never(), Some(Err(_))));
}

#[test]
fn a_boxed_future_keeps_the_arguments_that_it_never_uses() {
    let guard = Arc::new(());
    let future = hold(guard.clone(), (7, guard.clone()));
    assert_eq!(Arc::strong_count(&guard), 3);
    assert_eq!(future.now_or_never(), Some(7));
    assert_eq!(Arc::strong_count(&guard), 1);
}
