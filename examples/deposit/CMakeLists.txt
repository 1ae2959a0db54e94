# cmake -S . -B build -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(deposit C CXX Fortran)

find_package(coscatter 0.3 REQUIRED)
find_package(MPI REQUIRED)

add_executable(deposit_c deposit.c)
target_link_libraries(deposit_c coscatter::static)

add_executable(deposit_cpp deposit.cpp)
target_compile_features(deposit_cpp PRIVATE cxx_std_20)
target_link_libraries(deposit_cpp coscatter::coscatter MPI::MPI_CXX)

add_executable(deposit_fortran deposit.f90)
target_link_libraries(deposit_fortran coscatter::coscatter MPI::MPI_Fortran)
