set -e
sed -i 's/let pause = PAUSE_PER_WAKE \*/let pause = Duration::from_micros(std::env::var("WAKE_US").unwrap().parse().unwrap()) */' crates/client/src/watch/shared.rs
(python3 -m venv v; v/bin/pip install -q -e clients/python; go build -C clients/go -o $PWD/go-c ./cmd/rate; [ ! -e exp ] || patch -p1 < exp/b.patch; go build -C clients/go -o $PWD/go-b ./cmd/rate) &
cargo build --release --locked --bin gridlog --example rate
wait $!
