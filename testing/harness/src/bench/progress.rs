//! Shows the generator's progress: a bar on a terminal, and nothing elsewhere.

use std::sync::Arc;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::generator::open_loop::Progress;

/// Never returns; dropping it clears the bar.
pub(super) async fn show(progress: Arc<Progress>) -> std::convert::Infallible {
    let style = |template| ProgressStyle::with_template(template).expect("a fixed template");
    let bar = ProgressBar::new(0).with_finish(ProgressFinish::AndClear);
    let mut shown = None;
    loop {
        let (stage, done, total) = progress.stage();
        if shown.replace(stage) != Some(stage) {
            bar.reset();
            bar.set_prefix(stage);
            bar.set_style(match total {
                0 => style("{prefix:>10.bold} {spinner} {elapsed}"),
                _ => style("{prefix:>10.bold} {bar:30} {human_pos}/{human_len}, {eta} left{msg}"),
            });
        }
        bar.set_length(total);
        bar.set_position(done.min(total));
        bar.set_message(match progress.refused() {
            0 => String::new(),
            refused => format!(", {refused} refusals"),
        });
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
