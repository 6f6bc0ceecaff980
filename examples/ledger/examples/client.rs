use gridlog_log_client::Cluster;
use gridlog_machine::{MachineId, PartitionId, Route};

/// The machine and the version whose commands this client writes.
const LEDGER: MachineId = MachineId::constant("ledger", 1);

/// Takes a `cluster.toml`, an account's number, and perhaps an amount to add. Prints the balance.
#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let client = Cluster::load_of(LEDGER, args.next().ok_or("name a cluster.toml")?)?.client();
    let account = PartitionId(args.next().ok_or("name an account")?.parse()?);
    let answer = match args.next() {
        Some(amount) => client.write(Route::One(account), amount.as_bytes()).await?,
        None => client.read(account, b"").await?,
    };
    println!("{}", String::from_utf8(answer)?);
    client.close().await;
    Ok(())
}
