//! A member that a test watches, holds up or meddles with.

use tidewater_base::Disk;
use tidewater_protocol::{Clock, Command, Conduct, Effects, Engine, Input, Links, Refusal, Reply};

/// What a test does around a member's steps. Each does nothing by default.
pub trait Tap {
    fn before_input(&mut self) {}
    fn before_command(&mut self, _: &mut Command) {}
    fn before_turn(&mut self) {}
    fn after_turn(&mut self, _: &mut Effects) {}
}

/// A function is a tap of the effects.
impl<F: Fn(&mut Effects)> Tap for F {
    fn after_turn(&mut self, effects: &mut Effects) {
        self(effects);
    }
}

/// A member with a tap, as its node's hooks take it.
pub fn tapped(
    member: impl Conduct + Send + 'static,
    tap: impl Tap + Send + 'static,
) -> Box<dyn Conduct + Send> {
    Box::new(Tapped(member, tap))
}

struct Tapped<C, T>(C, T);

impl<C: Conduct, T: Tap> Conduct for Tapped<C, T> {
    fn handle(&mut self, clock: Clock, disk: &mut dyn Disk, input: Input) {
        self.1.before_input();
        self.0.handle(clock, disk, input);
    }

    fn command(
        &mut self,
        at: Clock,
        disk: &mut dyn Disk,
        mut it: Command,
    ) -> Result<Reply, Refusal> {
        self.1.before_command(&mut it);
        self.0.command(at, disk, it)
    }

    fn turn(&mut self, clock: Clock, disk: &mut dyn Disk, links: &Links) -> Effects {
        self.1.before_turn();
        let mut effects = self.0.turn(clock, disk, links);
        self.1.after_turn(&mut effects);
        effects
    }

    fn engine(&self) -> &Engine {
        self.0.engine()
    }
}
