//! Things worth counting, for metrics and to show that tests reach each recovery path.

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::IntoStaticStr, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Note {
    MessagesSent,
    MessagesReceived,
    MembershipsLearned,
    RoundsOnTheBeat,
    RequestsDenied,
    MessagesDenied,
    // Batcher
    WritesAdmitted,
    ReadsAdmitted,
    RequestsHeld,
    RequestsRefused,
    WritesRefusedForResults,
    OldestWritesReserved,
    BatchesResent,
    WatermarksHedged,
    ReadsHedged,
    ReadsReturned,
    // Leader
    SlotsGranted,
    ElectionsWon,
    ElectionsWonFromDisks,
    LeadersDeposed,
    SlotsOverdue,
    HolesFilled,
    VotesRecovered,
    WatermarksFilled,
    Reconfigurations,
    ActiveProxiesChanged,
    HandoversForSpeed,
    // Proxy
    SlotsChosen,
    SlotsRelayed,
    ColumnsSkipped,
    /// Times that a link began to lose or delay large messages while it carried pings.
    LinksLagged,
    PayloadsRequeued,
    PayloadsDeposited,
    DepositsLapsed,
    // Acceptor
    VotesCast,
    MessagesFenced,
    MessagesOfAnotherLog,
    VotesRefusedForSpace,
    PayloadsExpired,
    VotesCopied,
    Rejoins,
    /// An acceptor's machine has vouched for its disk, since it remembered the last synced write.
    VotersResumed,
    Trims,
    // Replica
    SlotsApplied,
    SlotsFetched,
    #[strum(serialize = "slots_recited")]
    SlotsFromPeers,
    ReadsRefused,
    RoundsOverBudget,
    /// The time that the busiest lane has worked, added up over the intervals in which load is measured.
    BusiestLaneMicroseconds,
    AnswerWindowsFilled,
    #[strum(serialize = "halves_repeated")]
    TransactionVotesRepeated,
    #[strum(serialize = "room_reported")]
    MemoryReported,
    SessionCapacitiesReported,
    #[strum(serialize = "compactions")]
    Checkpoints,
    JournalLapses,
    CheckpointsDamaged,
    CheckpointsVerified,
    DamagedFilesFound,
    ChunksCopied,
    CopiesRestarted,
    Rebuilds,
    Divergences,
    #[strum(serialize = "parcels_packed")]
    MigrationChunksExported,
    #[strum(serialize = "parcels_unpacked")]
    MigrationChunksImported,
    /// The bytes of arriving partitions that have been fetched, and that have been written to a checkpoint.
    MigrationBytesFetched,
    MigrationBytesSaved,
    VacantStarts,
    // Unbatcher
    RepliesSent,
    DuplicateResultsDropped,
    // Replica
    CopiesContinued,
}
