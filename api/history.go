package api

// HistoryService is the last element of a route below a repository's Git URL. A POST without a body returns
// the commits and trees of a recent commit of DefaultBranch. The reply is multiplexed as that of a fetch. Its data
// band has the line "COMMIT PACK_SIZE INDEX_SIZE", a pack and that pack's index.
const HistoryService = "causal-history"
