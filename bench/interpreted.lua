-- Runs peers/transfer.lua as it is, but without LuaJIT's compiler.
--
-- Each sysbench thread compiles for itself, and every attempt that the compiler abandons searches
-- a list as long as the thread count, under a lock that all threads share. From about 256 threads
-- on, that stalls the client for many seconds, whichever server it talks to.

jit.off()
dofile((sysbench.cmdline.script_path:gsub("[^/]*$", "peers/transfer.lua", 1)))
