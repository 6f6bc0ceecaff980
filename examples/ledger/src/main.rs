use std::io;
use std::process::ExitCode;

use gridlog_machine::{Moment, PartitionId, StateMachine};

/// One account. Each partition is an instance of this type, so there are 65,536 accounts.
#[derive(Clone)]
struct Account {
    balance: u64,
}

impl StateMachine for Account {
    const NAME: &'static str = "ledger";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Account {
        Account { balance: 0 }
    }

    /// A command is an amount, such as `25` or `-10`. An error is just another result.
    fn apply(&mut self, _: Moment, command: &[u8], result: &mut Vec<u8>) {
        let amount = str::from_utf8(command).ok().and_then(|text| text.parse().ok());
        match amount.and_then(|amount| self.balance.checked_add_signed(amount)) {
            Some(balance) => self.balance = balance,
            None => result.extend(b"refused: "),
        }
        result.extend(self.balance.to_string().bytes());
    }

    fn read(&self, _log_ms: u64, _query: &[u8], result: &mut Vec<u8>) {
        result.extend(self.balance.to_string().bytes());
    }

    fn digest(&self) -> u64 {
        self.balance
    }

    fn size_bytes(&self) -> u64 {
        size_of::<Account>() as u64
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&self.balance.to_le_bytes())
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Account> {
        let mut balance = [0; 8];
        from.read_exact(&mut balance)?;
        Ok(Account { balance: u64::from_le_bytes(balance) })
    }
}

fn main() -> ExitCode {
    gridlog_program::main::<Account>()
}

#[test]
fn the_ledger_can_be_replicated() {
    use gridlog_machine::Route;
    use gridlog_testkit::{Request, rand::Rng};

    gridlog_testkit::check::<Account>(|rng| {
        let partition = PartitionId(rng.random_range(0..4));
        let command = rng.random_range(-99..100).to_string().into_bytes();
        match rng.random() {
            true => Request::Write { route: Route::One(partition), command },
            false => Request::Read { partition, query: Vec::new() },
        }
    });
}
